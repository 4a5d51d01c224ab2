# Bug 302: a remuxed file is released again

## How it showed

One of the round's opening testers found it. After `ffmpeg -c copy` of an MP4 with an edit list or a colour space, 105 of 105 and 102 of 102 frames were offloaded again.

## Cause

The digest read the first shown images in RGB. The container decides both which frames are shown and how they are converted.

## Fix

`identify_recording` also decodes the packets that an edit list discards, and hashes the first plane as the decoder outputs it. A copy without the edit list shows those frames, which raises every index, so the stored frame limit includes their count. FFmpeg's `ignore_editlist` was not used: a copy starts at the keyframe before the edit, and not at the first stored packet.

Limits of releases 0.2 and 0.3 are stored under the RGB digest. The device sends it in the new optional field `rgb_source_id`, and the accountant answers with the highest of three limits. An accountant of release 0.3 ignores that field, so accountants are upgraded first. A file's start costs two more passes over its packets.

## Test

`test_digest_ignores_the_edit_list_and_the_color_space`, `test_copy_without_the_edit_list_releases_no_frame_again` and `test_recording_that_release_0_3_has_charged_is_not_released_again`
