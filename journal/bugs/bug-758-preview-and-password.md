# Bug 758: a raw preview stays, and a mistyped address shows part of its password

## How it showed

One of the round's opening testers listed these as leads. `calibrate` left its preview after SIGHUP or SIGTERM, and replaced an unreadable calibration silently. An address was accepted with `/` in its password if the user name had an `@`, and a mistyped one was printed up to a `?` in its password.

## Cause

Both signals ended the process without its cleanup. The patterns assumed one `@`, and no `?` before it.

## Fix

At the prompt, both signals act like Ctrl-C. An unreadable file is named before the prompt. Both addresses are refused without their text.

## Test

`test_signal_at_the_prompt_deletes_the_preview`, `test_replacing_an_unreadable_calibration_is_announced_before_the_prompt` and `test_address_with_a_delimiter_in_its_password_is_refused_without_showing_it`
