# The API took what the commands refuse

`stage2/move` moved a backlog with no trial, and 300 of a protected line's 300 events were rejected for good. `runs/start` took a `beam` of 2 s on a site with its own boards, and the run went on until it was stopped, with `run next` refused.

**Found by** the tester of the clients.

**Cause.** Both checks were in the command alone.

**Fix.** The leader runs the command's trial for any move without `force`, one at a time. The command tries the move itself as before, and then sends `force`. A run of outside feeders refuses `beam` and `board_faults`.
I compared each call with its command, and three more keys that were ignored are refused: `lose_data` unless a store is to be absent, `lose_data` with `new_site`, and a block query's `from` beside an `id` (or a `limit` below zero).

**Test.** `TestTheCalibrationExampleMovesThePeak`, `TestARunOfOutsideFeedersTakesNothingThatSteersTheGenerator` and `TestARequestIsUnderstoodWholeOrRefused`. `api_moves_without_the_trial.py` and `api_ignores_a_runs_length.py` in `faults/found/clients` (in commit `f2fe9f4`) pass, with their controls.

**Cost.** A move through the API uses the leader's processors: 7.8 s for 10,000 events of 120 KB, on four cores that also ran the site. After 40 s it is refused, and the refusal names `force`. An older `kestrel stage2 move` sends no `force`, so its `--force` does not reach control.

**Not done.** Demanding `force` of every call would have been simpler, but would break every script that follows the released manual. `rate` stays allowed with `external`: the manual offered it, and control uses it as the rate to expect until marks come. `blocks/free` remains the operator's word, since control may not reach the destination.
