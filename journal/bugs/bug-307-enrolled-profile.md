# Bug 307: a `strict` camera releases at the default's cap

## How it showed

A reading of the journal, history and manual found it. A camera enrolled with `--profile strict` released at epsilon 32.

## Cause

The profile only sized the budget.

## Fix

An accountant opens no run whose settings are weaker than the enrolled profile, and names that profile. The device lowers its cap, bucket and controller, and asks again, so the privacy report never records the weaker settings. It ignores a profile that would raise its cap. Both fields are optional, so a camera of release 0.3 works as before, and is reported with its own cap. Training limits still come from the device's file.

## Test

`test_enrolled_profile_lowers_the_limits_and_never_raises_them`
