# Bug 774: `budget raise --profile strict` changed nothing unless a total also grew

- Found by: a lead from reading the code; a developer reproduced it.
- Symptom: the command exited 0, and the camera kept the cap of `balanced`.
- Cause: the profile once only sized the budget, so it was stored only with a higher total. Since bug 307 it also limits each release, and a stricter one needs a lower total.
- Fix: a named camera gets the profile in any case, also without `--lifetime-years`. The preview and the log name the change.
- Cost: none.
- Test: `test_named_device_gets_a_stricter_profile_although_no_total_grows` in tests/accountant/test_plans.py.
