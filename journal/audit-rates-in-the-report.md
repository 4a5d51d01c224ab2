# Identification rates and masks in the privacy report

The report told its reader to file an audit beside it, and an audit's output did not say which weights it had measured.

| Option | Result |
| --- | --- |
| Run the audit for each report | Rejected: two hours of CPU time for each network |
| Package a shortened audit | Rejected: fewer training examples weaken the attacker, and synthetic faces understate the leak (`known_secret` has 2% there, and 10% on real footage) |
| Package the measured tables of `docs/audit.md`, each with its network's digest | Chosen, with `--audit FILE` for other weights and profiles |

The history ties the tables to the weights. The large network's digest is the SHA-256 of the file that 0fbd1ae7 packaged, and each of its rows was written after that commit. The small network's rows came with its weights, in 331a0bd5. Nothing was measured again. A test compares the packaged rates with the manual's.

The digest is that of one network, so a new small network leaves the large one's record valid. It covers the trained coefficients, so the first round's version has no rates until someone audits it. It does not cover the graphs or the emission's code: the informed attackers' rows predate the measures for near boxes, and the record says so.

A camera states its number of masks with its settings. The account keeps the fewest of any run, as it keeps the weakest epsilon, so a mask that was added later does not hide the runs without one.
