# Budgets in epsilon

**Problem.** The earlier ledger counted rho for a face-sized region, and a release now costs epsilon for the whole video. No factor
converts one into the other, and a face's bound becomes weaker, so an upgrade must not decide for the operator.

**Chosen.** Reading an account of format 1 or 2 freezes its feature ledger and closes its budget, so no migration step can be missed or
interrupted. A total's field name on the wire states its unit. A separate `unit` field would not do, because earlier programs ignore
unknown fields and would have accepted the grant.

**Finding each camera's plan.** Earlier accounts hold only a total and a frame count. A default total is an exact multiple of the frame
count, at 0.49 to 5.2 caps per frame, and the three profiles' ranges do not overlap at the default rate. Any other total was chosen by
an operator, and `--all` leaves it closed. The hours per day are lost. Taking the fleet's would raise a shop of 1 frame/s and 8 hours 45-fold at the next
`raise --all`, so the lower of two estimates counts. New accounts store their plan.

**A wrong guess.** The allowance for forfeited grants first assumed the fleet's 15 frames/s for a camera that had never reported its rate. For
that shop, two grants a day were then more than its whole day, and its budget doubled. The test with a real ledger of each release caught it.

**Forecasts** counted the whole grant as spent, and fell back to the planned date during the first hour. A device now reports what it has used, and
the forecast starts from the plan with the weight of one hour of frames.

**Restore.** A round was charged at the most that a device accepts, rho 0.26, so five hours exhausted a training budget of 8. A coordinator plans
at most the budget over the remaining uploads, 0.0625 by default, and five hours now cost 2. The bound already trusted the coordinator's round
interval, and now trusts its plan too. Features are charged at the cap for every frame up to `--max-fps`: a file's timestamps, which fill the
token bucket, can run four times as fast as the clock.

## Details that left the manual

These describe commit 9908dcd4.

### Budgets (operations.md)

A raise weakens the lifetime guarantee and cannot be undone, so the command lists what will change and asks; `--yes` answers for a script. It stops if another command has changed one of those budgets meanwhile. A longer lifetime keeps each camera's own budget per frame. `--all` leaves out cameras that are exhausted, and those whose total an operator chose with `--feature-epsilon` or lowered with `--training-rho`. Name those, or list them with `--csv`. Only named cameras can get another `--profile`, `--fps` or `--hours-per-day`. `--profile` alone keeps the totals, and applies from the next start of the camera.

### Cameras of an earlier release (operations.md)

Releases 0.1 and 0.2 counted features in rho, for a face-sized region. That ledger is frozen: `budget show` and the privacy report still list it, and nothing is converted. Such a camera has the state `closed`, and gives local results until you open its new budget:

The command prints the old and the new guarantees side by side, and asks. A running camera starts to offload within 30 s.

Training budgets and the frame limits of video files carry over, whatever a `training_rho` column says. An earlier release recorded no operating hours, so forecasts and raises spread the planned frames over `fleet.lifetime_years`. If a camera was planned for a shorter lifetime, raise it by name with its `--fps` and `--hours-per-day`.
