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
