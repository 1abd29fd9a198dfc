# A late try of `run stop` stopped the next run

The client gave up its first try and succeeded with a second, and the kernel then delivered the first.

**Found by** the tester of the guards, with a link that was down for 3.7 s.

**Cause.** The request means the newest run, and a closed connection goes on sending. Any other command could be undone the same way.

**Fix.** A client numbers its tries of commands, and control refuses one that a later one has overtaken. Connections to control are reset when they are closed.

**Test.** `TestATryOfACommandThatALaterOneHasOvertakenIsNotObeyed`.

**Cost.** Of two commands that one client sends at once, one may need a second try.

**What did not work.** Looking up the run's number first would make a stop wait for the stores, and miss a run whose start is not confirmed yet.
