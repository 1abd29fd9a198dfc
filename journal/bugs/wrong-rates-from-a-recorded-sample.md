# `menu try` gave wrong rates on recorded events

Rates were off by factors of 4 to 50, on samples that were called unbiased, and a menu whose algorithm had failed in the run passed.

**Found by** the tester of the clients, with the four `try_*.py` scripts.

**Cause.** There were four.

- Events in `debug` were left out of the sample, and an event on which an algorithm failed counted toward no line.
- Each event had the weight 1, though prescales spare those that a protected line selects too.
- A sample was unbiased if a blind line had fired on each event, even if another line's stream had chosen them.
- A run of real boards records the site's highest rate, which was quoted as the input.

**Fix.** A stream's sample has its `debug` events, and the lines that can judge a failing event count it. Each event has the weight that an export gives it. The blind line must feed the sample's stream. The input of real boards is the run's mean.

**Tests.** `internal/offline/trial/recorded_test.go`. `TestSharesWorkedByHand` now counts its failing event for the blind line, as the farm does.

**Cost.** A trial on a stream with events that kill or hang an algorithm takes seconds for each, up to ten.
