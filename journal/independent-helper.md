# An aggregation helper under another operator

## Problem

Update privacy assumes that the helper does not collude with the fleet. On one machine, the fleet's authority generates the
helper's key, and the helper records its answers in the fleet's store, where an operator can write every key. Whoever
deletes that record gets a second answer for a round, and the difference of two sums.

## Options for the key

| Option | Result |
| --- | --- |
| The helper enrols by certificate request, and the authority then replaces the trusted key | Built, and removed. Signing needs a running store, so the fleet starts with a helper key of its own, and every device enrolled before the replacement keeps trusting it. |
| The helper's public keys are in the configuration before `init` | Chosen. No such key ever exists. The cost: the key cannot change without new credentials on every device. |

## Options for the store

| Option | Result |
| --- | --- |
| A second store server at the helper's party | Not built. It would accept certificates of the fleet's authority, so it needs a second authority, and the helper a second identity. |
| A SQLite file inside the helper's process | Chosen: one small backend over the same database code, with no port and no certificate. It is not replicated, so rounds abort while that host is down. |

The helper uses its own file whenever it exists, even if a configuration from the fleet omits `public_keys`.

## Replacing a helper

At first no command changed the key, so one lost disk ended a fleet's training for good.

| Option | Result |
| --- | --- |
| Back up the key, and start it with an empty store | Rejected: that helper would answer an old round again. |
| The coordinator names the helper's key in each round | Rejected: a coordinator could name its own key, and update privacy must hold against it. |
| `dpsplit enroll helper` changes the authority's trust file, and the ordinary renewal carries it to the devices | Chosen: about 50 lines, and no format changes. A new key cannot open an old seed, so an empty store is safe. |

The cost is a visit to every device, as for a renewal. The command gives the fleet's operator no new power, because bundles always
carried the trust file; it adds an entry in the operators' log. It also deletes a helper key that the authority holds, which a
bundle would otherwise install over the new helper's own. A helper whose key is not the trusted one now refuses to start.
Before, it rejected every upload after its charge.
