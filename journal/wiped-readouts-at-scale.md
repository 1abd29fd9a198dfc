# Wiped readouts at scale

The simulation has four readouts at most, so it hid three costs of a blank disk that grow with the site. The figures are for 480
keepers on a perfect network and a simulated clock, as in `internal/plan/wiped_test.go`.

| Case | Before | After |
|---|---|---|
| Dispatcher 11 or 479 is wiped, and nobody leads | 3 s plus its index: 14 s, 482 s | 3.2 s for any index |
| Links among blank readouts, with readout 0 late by one minute or eight | 27,000 and 229,000 | 479 at most |
| Takeovers as 160 wiped readouts return one by one, recorded absent by an operator | 160 | None, and one when they are made present |
| The same, absent for spill, over 48 s | 160 | 6 |

## Inquiries

A blank readout that got no call asked everybody. The wait of one second for each index was there to thin that out. It only delayed the
square, and it made a wiped dispatcher as slow as its index.

| Option | Verdict |
|---|---|
| The followers' inquiries carry their term | Built. It has a field of its own, since a term in the usual field passes for a dispatcher's call. Raising a promise is always safe, and answers already did it |
| A blank readout asks only the supposed dispatcher | While that is dead it gets no plan, and so keeps no fragments |
| It asks the supposed dispatcher and the next peer by turns | Built. Each starts with its own neighbour, so no peer is asked by all |

## Takeovers

The dispatcher must not count on a readout that may have forgotten a later term. It counts on no absent one, so it can treat
that one's answers as lost, which the protocol must survive anyway.

| Option | Verdict |
|---|---|
| Wait until the readout is made present | Built, for an operator's absences. One for spill ends as soon as the readout answers, so this alone saves nothing there |
| One takeover in 10 s at most | The last readout to return would keep every event incomplete for up to 10 s more |
| The same, but never wait if no other readout would stay absent | Built |
| Send the plan meanwhile, without vouching for it | The readout would keep fragments sooner. But it would answer grants of a term that it may have promised to refuse, and that was not shown safe |

It has two costs. The readout keeps no fragments until the takeover. And it stays blank for longer, so on a small site
the loss of a second disk in that time makes the next dispatcher wait for control's copy.

The dispatcher calls again at once when an answer shows that a readout lacks the plan. For a readout that is put off, that would
be a busy loop (six calls in 0.7 ms), so blank answers are exempt.

## Wrong guesses

- **That the excuse for two stops could simply demand that control had missed something.** The checker's notion of that covered terms, runs
  and settings. One schedule in about 15,000 wiped all three readouts when control lacked only the stop. A missed stop is now noted
  apart, so that it excuses no second setting.
- **That the simulation would notice a takeover that is put off for ever.** It passed 20,000 schedules, since a run drains without an
  absent readout. It now demands that all end present.
- **That a new fault is free.** One that replaces a readout while it is absent put off a takeover in 3,422 of 100,000 schedules, and all passed.
  But it redrew every schedule, and the default 400 lost their only block with shares, which they must have. It was not kept:
  the other faults put off a takeover in 302 of 100,000.
- **That every planted bug would stay a bug.** An inquiry that passes for a call stalled none of 20,000 schedules, now that the inquiry itself tells
  a wiped dispatcher its term. A unit test guards that rule instead.
