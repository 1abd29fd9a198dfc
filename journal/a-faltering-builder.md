# A faltering builder

## The problem

With 480 readouts, a builder spoke every 114 ms and counted as hung after 284 ms of silence. One that limped was hedged only after twice the usual time, and not at all while its stage one advanced. On machines whose slices take 0.3 s, that wait and one more slice come to about a second. Twelve nodes that limp at once hold some slice up twice, because a retry can go to another of them.

A quick slice may hide this. So we added such a site to [the model](a-model-of-the-site.md), with the figures of [a real one](the-briefs-test.md).

## The design

A builder with work now reports its progress every 40 ms. These reports leave out the readouts that lag, which are still listed at the old pace. A builder *falters* in three cases:

- It has missed about two reports while others were heard. The dispatcher measures the gap that one report in a hundred exceeds, and waits for twice that. So a crowded machine, a slow network or a builder of `e605018` lengthens the wait by itself, and no site version is needed.
- Over 75 ms it has fetched at under half of the farm's speed, and will be late at that speed.
- Its slice is still in stage one after 2.5 times the usual time.

Its slices then get hedges, which come out of the same budget as others, and leave a quarter of it. None is given if over a third of the slices falter, or on a busy shared machine. The old rules stay behind these ones.

## What it gains

The model's figures are the mean and the highest of the worst residences, over 8 to 16 seeds, in milliseconds.

| Case | Before | After |
|---|---|---|
| 105 builders with slow slices, no fault | 615; 662 | 606; 686 |
| Three of them hang each second | 721; 770 | 630; 753 |
| Twelve slow to a fifth | 1,123; 1,235 | 708; 789 |
| 480 readouts on one machine at 25,000 events/s, with each kind of fault | 631; 735 | 521; 568 |
| *Ports*, with a hung builder | 411; 470 | 413; 477 |

The gain for a hang comes from the first rule alone, and that for limping from the second. The third cures the rig's case of nodes that limp in stage one. With few readouts the wait was only 158 ms, so little changes there.

On real processes, twelve farm nodes took 4,000 events/s with trains of costly events. One node hung every 5 s, and two limped every 6 s. The worst residence was 944, 594 and 668 ms before, and 568, 591 and 569 ms after. The latest slices are now those whose stage one is cut short at 0.47 s.

## What it costs

- On the modelled network that stalls, 1% more bytes are fetched. On 333 real machines, 2.3 to 3% of the events were given out again, with all causes counted.
- Trains of costly events now get hedges. In those fills 1.4 to 2.4% of the events were given out again, against 0.2 to 1.4%, and the machine used about 4% more processor time.
- When all ports are halved at once, the first builders to show it seem to limp. That wastes 0.15 s of beam once, and dead time is 14.6% of that fill against 13.4%.

## What failed

| We tried | Result |
|---|---|
| Sending the whole report every 40 ms | The planner's reading of lagging readouts depends on that period. The short reports avoid it, and the scan of 480 links |
| Starting the measured gap at half of the old wait | At 40 reports a second it needed most of a minute to come down, so a small farm gained nothing |
| Calling a builder slow only at a third of the speed | Halved ports wasted 0.12 s less, but twelve limping nodes gave 792; 971 ms |
| Asking that another builder has kept its speed meanwhile, or that the site is not queueing | No change in the waste at halved ports |
| Never excusing a stage one that advances, while copies are to spare | It hedged a farm that was becoming short. Dead time over 300 random sites rose from 56.4 to 58.3 s |

With exact reports, a slice seemed to stand still half a report sooner, and a readout's pause drew more hedges. That rule therefore allows half of the old period on top.
