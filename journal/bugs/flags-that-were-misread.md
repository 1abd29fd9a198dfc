# `--run 000010` was run 8, and a repeated flag lost its first value

A run's number that was copied from a file's name gave another run, with exit status 0. `--block 1 --block 3` gave only block 3.

**Found by** the tester of the clients, with `padded_run_number_is_octal.py` and `repeated_flag_drops_the_first.py`.

**Cause.** The flag library reads a leading zero as octal, and lets a second value replace the first.

**Fix.** Every flag that is not a list drops the leading zeros of a whole number. One that chooses data, such as `--run`, `--block` or `--stream`, refuses a second value that differs (`cli/flagvalues.go`).

**Tests.** `TestANumberWithLeadingZerosIsDecimal`, `TestOnlyAFlagThatChoosesDataRefusesASecondValue`.

**Cost.** A wrapper can no longer override those flags by giving them again.

**Wrong guess.** At first every flag refused a second value. That broke a rig which overrides `--site`, as wrappers commonly do. The list that replaced that rule lacked `--to`, `--format` and `--out`, so `transfer --free --to A --to B` freed the stores into B alone. The tester of the manual found that with `manual/second_destination_drops_the_first.py`.
