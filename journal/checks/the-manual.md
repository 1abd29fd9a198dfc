# The manual, tried by a new reader

A tester who had seen neither the code nor the journal used the rewritten manual of `3e4a6c70`. Every site ran on four shared cores, on loopback, at 1,000 events a second or less. Each trial below was made once, unless it says otherwise. No event was lost, and no audit found a violation.

## Three parts that had just changed

| Part | What was tried | Result |
|---|---|---|
| Editing histograms | Edits by `menu switch`, `run start`, `stage2 move` and the API; a dozen or so refused commands; a switch while the leader was killed, three times; `recover` after all of control's disks were wiped | No refused command changed a histogram, and `recover` kept the last edit. A move that its trial refuses leaves its menu stored, and unused. One fault, below |
| `board_changed` | A halved gain, through nine runs and two deaths of the leader | It was named in 11 to 18 s. A plain acknowledgement changed no reference. One fault, below |
| Flags on a copy | Flags under beam, during an election, after a transfer, after freeing, and with the freed folder gone; `--needs` | `lumi --from` and `blocks --from` agreed with the site as of the time that they printed. With the folder gone, `block flag` failed and said what to do |

**`acknowledge --usual` did nothing for a board's gain.** The command answered "the next run takes the change as usual", and the runbook said to stop there. But the alarm came back in both later runs, in two trials of two. The first guess was that the leader's death had lost the command, so the second trial killed nobody. The cause was that the board forgot its usual counts, and a board with none starts from the median of its kind. One sentence of the page on histograms admitted this. It still left a crew with an alarm in every run, and a histogram that learns no new luminosity.

The watcher now records the boards that are *apart*, and those learn their own counts. If that held for every change that was meant, then one new high voltage for a whole calorimeter would end the comparison among its boards for good. So no board is set apart when most of its kind are. `TestAGainThatWasMeantIsUsualAlthoughBoardsOfItsKindDiffer` failed first. On a running site, with the leader killed after the command, the next run and the next fill then raised nothing, and putting the gain back raised the alarm.

**The API took histograms that name a line which the menu lacks.** That happens if a caller passes one menu's `histograms` to a switch to another. The histogram was silently never filled, and `menu check` refused the text that `menu show` then gave. Control now refuses the call. `TestOnlyACommandThatSucceedsEditsTheHistograms` has the case, and failed first.

## The task pages

| Page | Done from the page alone? | Notes |
|---|---|---|
| Tour | Yes, but for the plot | The machine had no `uproot`, so the plot was not tried |
| Calibrating | Yes | By its example script |
| Disks | Yes | Folders stood for disks, which the page now says that they may. Replacing a sound and a dead disk, adding one and swapping two all worked under beam. Mounts and systemd were not tried |
| Spare readouts | Yes | With rings. TCP feeders and standing by were not tried |
| Upgrading | Yes, and mended | From `e605018` under beam, with two machines taken back and forth. The page let physicists keep the old program, which listed 33 good blocks in a copy where the new one listed 14. Only the changelog had warned of that |
| Reading the data | No, mended | `flags.amended` is `board_flags.amended` |
| Control's quorum | No, mended | A node that has run all along logs no line about the members, so after 40 s its last line matched no row of the table |
| Control API | No, mended | A menu's `text` must be in base64, which only a general rule about bytes implied |
| Storing releases | No, mended | `--run 0` was not explained, and needs a run with unbiased events |
| Releases | Yes, and mended | "Deploy a new release" did not say to build one, and so ended with "Nothing to do" |
| Summaries | Yes, and mended | The recipe stopped its run after one block |
| Histograms | Yes | The exported files were written, but not opened in Python |
| Install, menus, operations, deployment, maintenance, dead hardware, run control, long-term storage, automatic masks, scenarios, capacity | Yes | The first recipe of each. Not tried: the built archives, systemd, S3, and several machines |
| Your own detector | Yes | `search` was interrupted in its third fill |
| Control room | Yes | The page was fetched, but not seen in a browser |
| Runbooks | Three of eleven were tried, and worked | A changed board (after the fix above), no majority, and control's lost disks. Killing all nodes at once stood in for a power cut, but kept the rings and the page cache |

The pages for developers, and those on late results and a long backlog, were not tried.

## Twenty comments

This drew them at `0e753960`, from the 3,856 comments of whole lines that were added since `e605018`:

```python
import random, re, subprocess
diff = subprocess.run("git diff -U0 e605018 0e753960 -- *.go :!*_test.go".split(), capture_output=True, text=True).stdout
starts, last = [], None
for line in diff.splitlines():
    if line.startswith("+++ "): path = line[6:]
    elif line.startswith("@@"): n = int(re.search(r"\+(\d+)", line)[1])
    elif line.startswith("+"):
        if re.match(r"\+\s*// ", line):
            if last != (path, n - 1): starts.append(f"{path}:{n}")
            last = (path, n)
        n += 1
print(*random.Random(20270110).sample(starts, 20), sep="\n")
```

The reader explained each from the manual and the 19 lines around it. It then looked up the callers or definitions of about half of them, which it was least sure of, and searched the journal for ten of their terms. The others were held only against the code beside them. The reader marked its own answers, and **18 of 20 were right**.

| Comment, under `internal/` | The reader's explanation | Right? |
|---|---|---|
| `control/ledger/roster/health.go:58` | A farm node may be building unless control has found it down, or it is late and the dispatcher has lost it too | Yes |
| `monitor/stuck/reading.go:28` | None. It only points to a type in another package | No, reworded |
| `selection/menu/histograms.go:209` | A table is computed in the stage that fills its histogram, if that stage can run the algorithm | Yes |
| `control/ledger/timeline/timekeepers.go:20` | One node's estimate, from its heartbeats, of when a fill began | Yes |
| `control/ledger/roster/members.go:165` | It notes the site's first stores. In an old ledger any listed store may hold data, so all count | Yes |
| `control/ledger/custody/lostruns.go:3` | A run that a recovery gave up must be shown as lost, and not as empty | Yes |
| `dispatch/falter.go:87` | A second attempt helps only if few builders are slow | Yes |
| `offline/archive/sheets.go:151` | Verdicts that are gathered to be written together. "Stretch" was unknown | No: they are handed to a reader. Reworded |
| `farm/stagetwo/copy.go:96` | It copies events in batches, which grow while the events are small | Yes |
| `harness/sitemodel/outcome.go:79` | It clips a range to the IDs within the fill's length | Yes |
| `monitor/histograms/book.go:38` | Up to 16 runs' saved histograms stay in memory | Yes |
| `storeclient/placement/survey.go:141` | Builders pack parked events once the buffer is a tenth full | Yes, but only from the next function, since "fill" is not the glossary's here. Reworded |
| `control/ledger/catalog/volumes.go:160` | It finds the block of an event's ID | Yes |
| `control/ledger/catalog/thirdcopy.go:3` | Files that are kept for good get a third copy, and results only for a scrub | Yes |
| `offline/transfer/verify/manifest.go:13` | The manifest is on tape, and is being restored | Yes |
| `control/ledger/gating/gates.go:68` | A quick test of whether any hold, payload or order could affect stage two | Yes |
| `control/ledger/catalog/releases.go:34` | The ledger's list of releases | Yes |
| `control/ledger/persist/txn.go:69` | A lasting note that copies may be lost, so that the next leader checks too | Yes |
| `proto/model/boardflags.go:160` | Whether a farm node must keep a block's samples, because control has not read them | Yes |
| `control/ledger/custody/salvage.go:3` | A segment that cannot be mended is used without its damaged events | Yes |
