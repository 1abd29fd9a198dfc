# A readout's place has a holder and a generation

## The problem

A replaced machine that booted while its spare was down took the readout's place, and the next fill's events were incomplete. [Two earlier fixes](bugs/a-replaced-machine-ousts-the-spare.md) let the beam show which machine had the cables: a rival got the place on trial, and was judged by its `bytes_in` counter.
That cost the first 4 s of the fill, failed for good if the uncabled card made fragments, and could take the place from a sound spare whose feeder was late. An open test showed the first case.

## Options

| Option | Verdict |
|---|---|
| Refine the trial | Not built. "The old machine booted first" and "the operator moved back" give control the same heartbeats, and an uncabled card can give the same counters. No rule on those inputs can be right in both cases |
| Move a place only by a command | Not built. A dead machine would cost beam until a person acted, and the documented spare would stop working |
| Record the holder, and never let silence return the place to a former holder | Chosen |

## The rule

The ledger has each place's holder, generation and former holders. A place moves in three ways, each of which is one commit:

1. to a machine that has never held it, when the holder is silent;
2. to a machine with a TCP feeder, when the holder is silent or, unless the machine is a spare that stands by, has no feeder;
3. by `kestrel node move`.

The second way stays because a feeder's connection is the cable itself, and not evidence about one.

My first sketch made the listed machine a former holder as soon as control's site file named another. But the file is often edited before the new machine is ready, and the old one would then be refused under beam. So a machine becomes a former holder only when its successor has been heard.

## The cost

With rings, moving back now needs the command. And a spare without cables that is left standing by keeps the place after a short silence of the real holder, where the trial used to return it after some seconds. The manual says not to run such a spare, and the alarm gives the command.

## A spare that stood by only borrows the place

The second cost turned out to be too high. A pause of 1.3 s gave the place to an uncabled spare, and every later event lacked the readout's boards until a person acted.

| Option | Verdict |
|---|---|
| Return the place whenever the spare has had no fragment | Not built. It breaks a planned swap between fills: start the spare, move the cables, stop the old machine, and boot it after its repair |
| Return the place to whichever machine holds fragments that nobody has fetched | Not built. An old machine keeps its stale fragments, and would win during any gap in the beam |
| Record the takeover as a loan, which ends with the spare's first fragment | Chosen |

A loan is undone if the old machine is back within 30 s, or if the other readouts take beam for 2 s and the spare gets nothing. Unlike the old trial, this never touches a spare that an operator started after the failure, or one that has ever had a fragment. On real processes, a readout that was paused until its uncabled spare took over now loses no event (`TestASpareWithNoCablesGivesThePlaceBackUnderBeam`).

My first version took every spare that control had once refused for one that stood by. An existing test caught it: a spare that is started within a second of the failure is refused once too.

## When a holder counts as gone, and when a borrowed place goes back

This detail comes from [the manual](../docs/spare-readouts.md), which keeps what a user must know.

A spare may also run beforehand. It then *stands by*: `kestrel status` lists it, and it takes the place once the holder is gone. That saves events only if the boards' data can really reach the spare, by a second cable or by a feeder that knows both addresses. The holder counts as gone when both of these hold:

- Control has heard the spare, and not the holder, for half of `readout_buffer` and a heartbeat, and for at least 1.25 s. So neither a short restart nor a cut of control moves a place.
- During a fill, the dispatcher is waiting for the readout or building without it. Between fills, no farm node has a connection to the readout, or 20 s have passed. If control hears neither the dispatcher nor the farm, it also waits 20 s. This condition does not apply to a readout that is masked or recorded as absent.

A spare gets no place if its site file gives it other boards than the open fill needs, or between fills if that file has any other cabling than control's. The alarm `node_mismatch` names it, and `node move` refuses it too.

A spare that stands by does not take the place while the holder is [drained](../docs/maintenance.md) and no fill needs its boards, unless a TCP feeder has connected to the spare.

Control cannot see cables, so a spare that stood by only *borrows* the place at first. It keeps the place for good once it has received a fragment, a TCP feeder has connected to it, or you have confirmed it with `kestrel node move readout-1 --to spare0.example`. Until then, the old machine gets the place back in two cases:

- It is heard again within 30 s, which is too soon for anyone to have moved the cables.
- It is running, and the other readouts have taken beam for 2 s while the spare has received nothing.
