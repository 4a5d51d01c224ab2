# Bug 1421: a V4L2 frame that outlived its container wrote to freed memory

**Found by** `test_stalled_v4l2_camera_is_opened_again`, whose program crashed once at its exit. With `MALLOC_PERTURB_` it crashed in 16 of 16 runs.

**Cause.** FFmpeg's V4L2 packets refer to the driver's buffers, and return them through the container when they are freed. A raw frame shares that buffer, and Python may free it after the container has closed.

**Fix.** Each V4L2 packet is copied at once, which ended the crashes in 8 of 8 runs. The test now sets that variable. No physical camera was tried.
