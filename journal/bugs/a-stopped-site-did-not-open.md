# A stopped site of an earlier release did not open

## How it showed

The tester of upgrades filled a site with `b2c413b`, stopped it, and started `52283076` on it. Every node ended with "cannot start", although the sites of four older releases opened. With site version 4, `e605018` would have been shut out too.

## The cause

A program speaks two site versions, and both the note in each node's folder and the ledger were refused outside that range. The rule is needed only where programs of two versions run together. Older sites opened because they have no version at all. The test of stored sites hid this, since it took `b2c413b` through `e605018` first.

## The fix

Control's leader raises a ledger that is too old as it loads it, and enters each step in the history. The entry for version 2 matters, because the transfers learn from it which runs may be unmarked rehearsals.

Raising ends every node with an earlier program, so it must not happen to a running site. There are two guards. A node whose folder is too old asks control before it opens its files, and ends if an earlier program leads. A leader that is about to raise the version first listens for 3 s, and ends if a node with an earlier program calls.

| Option | Verdict |
|---|---|
| Speak every version since the first | Not built. The gates of version 2 are gone, and each version would need its rolling test for ever |
| A command that migrates the folders | Not built. It would have to run on every machine, and older sites need none |
| Every node but control waits for a leader | Built first, and changed. Control may need the stores' word to found its quorum afresh, so stores go on after 3 s without an answer |

## The tests

`TestWhatEachReleaseStoredOpensWhole` now opens each release's site directly. `TestASiteSkipsVersionsOnlyOnceItHasStopped` checks the guards on real programs, and `TestALedgerOfAnOutgrownVersionIsRaisedAsItOpens` checks a recovery from old mirrors.

## The cost

The first start of such a site takes about 6 s longer. Nothing changes under beam.
