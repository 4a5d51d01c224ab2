# Bug 320: a board without a serial number waits for its own lease (open in part)

## How it showed

A reading of the journal, history and manual found it. After a power loss, such a board gives local results for up to 20 minutes. It also forfeits as much budget, and refused releases stay charged.

## Cause

A reboot changes the boot ID, so the board looks like a second one with a copied key.

## Fix

A board without a serial number is recognised by the CID registers of its eMMC and SD cards, which a copied image does not include. A card whose serial number has under four distinct digits does not count. No real board was tested.

| Rest | Option | Why not |
| --- | --- | --- |
| No serial number and no card, or a container | The MAC address | Cloned virtual machines share one, so two boards could release with one key. |
| | A token on the disk | A cloned image has it too. |
| | A lease of 90 s | A device would stop 90 s into an outage of the accountants, where L6 promises 10 minutes. |
| The forfeited grant | Return what the disk records as unspent | A rolled-back disk would restore used budget (B7). |
| Refused releases | Refund them | The edge has seen the payload, so the epsilon is spent. |

## Test

`test_board_without_a_serial_number_is_recognised_by_its_memory_card`. The expected failure is `test_board_without_a_serial_number_offloads_again_after_a_power_loss`.

No fix is left to try: without a hardware identifier, a rebooted board and its clone send the same messages.
