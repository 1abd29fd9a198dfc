# A hook's text could steer the operator's terminal

**Found by** the tester of the clients. A failing hook printed the escape that clears a screen, and `transfer status` passed it on. So did `conditions put` with an algorithm's refusal.

**Cause.** Only `status` and `history` filtered their text.

**Fix.** Every table, notice, outcome and error of the command line goes through one filter of control characters. JSON is unchanged.

**Test.** `TestAHooksOrAnAlgorithmsTextCannotSteerTheTerminal`.

**Cost.** None.
