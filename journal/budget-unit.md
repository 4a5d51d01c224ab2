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

**Raises.** A raise stops if another command has changed one of its budgets meanwhile. A longer lifetime keeps each camera's own budget per frame. Only named cameras can get another `--profile`, `--fps` or `--hours-per-day`.
