# The older fault scripts

Of the 428 scripts from earlier testers, 345 were run, and 329 of those behaved in the end. **83 were not run,** among them the wide ones of part V. About half ran on `52283076`, and the rest on `0e753960` or `f16926dc`, four or more at a time on crowded cores.

Some that had failed or stalled there passed when they were run again with less crowding, and are among the 329. Four of those had failed outright: B12, B14, N18 (twice) and N38. These 16 are left.

| Script | Outcome | Why | The project's own test |
|---|---|---|---|
| N4 `scrub_fails_after_disks_return` | Does not drain | A recovery now holds stage two, on purpose. With `stage2 resume --recovered` added, it passes | `TestGoingOnWithoutSilentStoresHoldsToo` |
| N2 `late_disks_lose_released_events`, H7 `kept_results_fail_a_raw_export` | Do not drain | By reading, the same hold. That was not shown | `TestARecoveryOnTwoEmptyRacksDecidesNothingAgain` |
| N3 `freed_though_results_may_return` | A command is refused | Control now takes no user's command while revocations are unproved. With `--as-node`, it passes | `TestOnlyANodeMayGiveUpTheStoresThatCouldKnowOfARevocation` |
| C10 `line_off_yield` | No block is good | Two of its boards always send the same empty payload, and stuck boards now flag their blocks. The row's other script passes | `TestABlockIsGoodForALineOnlyIfThatWasOnThroughout` |
| U2 `fill_is_100_percent_although_its_tail_lost_events` | No tail opens | By reading, the site now waits for the third feeder, on purpose | `internal/dispatch/host/stragglers_test.go` |
| W7 `slipped_start_boards_go_unmasked_in_two_steps` | **Its stop did not end within 60 s,** twice | [Traced since](../bugs/a-short-farm-masked-a-sick-board-late.md): the stop has a minute of work | `internal/dispatch/lookahead_test.go` |
| N30 `masked_board_judges_in_two_steps` | Does not reach its case | The ladder no longer built its events in two steps | Not looked for |
| J4 `free_call_needs_keys_on_control` | Could not run | Control did not answer, on crowded cores. It was not run again | |
| L2, L8 and U3, one script each | Could not run | A checkout changed under one, and two lacked a program. They were not run again | |
| S4, both `many_menus` | Memory grows; too slow | As at `e605018` | The known issue of many menus |
| C7 and D7 | Cannot run | As at `e605018` | |
