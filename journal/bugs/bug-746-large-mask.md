# Bug 746: a large mask turns off `covered`

## How it showed

A tester found it. With 68% of the picture masked, a covered camera counted an unflagged 0.

## Cause

The monitor read only square tiles that touch no mask, and did nothing without one.

## Fix

With fewer than ten such tiles, it groups all visible pixels into tiles of any shape. A visible strip without any detail, such as plain asphalt, now counts as covered, as a larger one already did.

## Test

`test_cover_is_found_in_a_visible_strip_without_a_whole_tile`
