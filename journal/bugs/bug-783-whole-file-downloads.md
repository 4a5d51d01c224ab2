# Bug 783: devices downloaded whole files where a delta was promised

**Found by:** one of the round's opening testers, as a lead from the code.

**Symptom:** A device whose newest model was over 16 versions old got 1.8 MB instead of about 42 kB. With manual approval, that model is the parent of the device's last round, which in the reference fleet is 27 rounds ago on average.

**Cause:** An edge kept only 16 models as the bases of deltas.

**Fix:** It also keeps the coefficients of 1,024 models, and rebuilds a base from them and the offered model. The digest shows whether that has worked.

**Cost:** Up to 46 MB of memory in an edge's control process. A restarted edge still starts without bases.

**Test:** `test_device_whose_last_round_was_long_ago_gets_a_delta` in `tests/edge/test_model_transfers.py`.
