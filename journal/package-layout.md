# The layout of the packages

The source had 30 packages side by side. The counts were spread over six of them, and `device` held the code of two processes in 47 files, so that no contract could say that the link never reads a pixel. A design review proposed 15 packages.

| Option | Result |
| --- | --- |
| The 15 as proposed | Not built. By the import graph they have cycles: the restore in `store` imports the accountant, which imports the store; `api` would import `cli` for the launcher; the status page in `counts` imports the operator's client, which imports the counts. |
| The 15, with a contract on their subpackages | It would check as much, but a reader could no longer take the top level for layers. |
| **20 packages without a cycle** | Chosen. The contracts rose from four to nine. |

`administration`, `configuration`, `launcher` and `monitoring` stay apart for those cycles. `scenes` stays because a released example imports it. The tracker went to `counts`, not to `edge`, since the reports are built from its arrays.

| Earlier name | Today |
| --- | --- |
| `camera` | `device.source` |
| `device` | `device.camera`, `device.link` and `device.training`; what both processes use stays in `device` |
| `feed`, `tracking`, `edge.reporting` | `counts.feed`, `counts.tracking`, `counts.reporting` |
| The count queries, API and positions of `monitoring` | `counts.queries` |
| The broker of `launcher`; the counts of `administration` | `counts.broker`; `counts.maintenance` |
| `clients` | `counts.clients`, `rounds.clients`, `accountant.device_list`, `transport.edge_list` |
| `coordinator`, `aggregation_helper` | Under `rounds` |
| `simulation`, `audit`, `approval`, `pretraining`, `evaluation` | Under `tools` |
| `aggregation`; `datasets`; `pki`; `flat_objects` | `privacy.aggregation`; `detector.datasets`; `trust`; `common.flat_objects` |
| Backup and restore in `administration` | `administration.recovery` |

## What a rename nearly broke

- Numba's cache is keyed by a digest of the files that a list of patterns names. A pattern that matched nothing was ignored, so a moved file would have left outdated machine code in use. It is now an error.
- The script took `$XDG_STATE_HOME/dpsplit/approval/` in a help text for a module's path, and it renamed a module in a program that a test runs under release 0.3. Reading every changed line that was no import found both.
