# Wiped readouts at scale

The simulation has four readouts at most, so it hid three costs of a blank disk that grow with the site. The figures are for 480
keepers on a perfect network and a simulated clock, as in `internal/readout/plan/wiped_test.go`.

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

The dispatcher must not count on a readout that may have forgotten a later term. It counts on no absent one, so the
takeover for that one can be put off.

| Option | Verdict |
|---|---|
| Wait until the readout is made present | Built, for an operator's absences. One for spill ends as soon as the readout answers, so this alone saves nothing there |
| One takeover in 10 s at most | The last readout to return would keep every event incomplete for up to 10 s more |
| The same, but never wait if no other readout would stay absent | Built |
| Send no plan meanwhile | Built, and withdrawn: see below |
| Send no plan, but put nothing off for over 10 s | Not built. Readouts that return more than 10 s apart would cost a takeover each. One that answers just after a takeover would wait again, and a stale plan would still be followed meanwhile |
| Send the plan meanwhile, without vouching for it | Built. A blank readout answers no grant, since it may have promised to refuse that term. That also covers one that got the plan from a peer, which used to answer |

It has two costs. The readout stays blank for longer, so on a small site the loss of a second disk in that time makes the next
dispatcher wait for control's copy. And a wiped readout that builders reach, but the dispatcher does not, is waited for like one that is down.

Sending no plan broke two things, both shown with five readouts on one machine:

| Case | With no plan sent | With the plan |
|---|---|---|
| `kestrel up` with readout 3 recorded absent and wiped | It never became ready if it missed the first takeover, and `up` failed in 2 starts of 12 | 24 of 24 start. `up` also no longer waits for an absent node to be ready, as `run start` never did |
| Readout 3 returns wiped while the dispatcher is paused for 6 s, and gets the plan from a peer | It never heard the stop. Its spill filled, and `status` showed 2,660 events of dead time in a run that had none | Its spill is empty, and `status` shows 0 |

## Wrong guesses

- **That the excuse for two stops could simply demand that control had missed something.** The checker's notion of that covered terms, runs
  and settings. One schedule in about 15,000 wiped all three readouts when control lacked only the stop. A missed stop is now noted
  apart, so that it excuses no second setting.
- **That the simulation would notice a takeover that is put off for ever.** It passed 20,000 schedules, since a run drains without an
  absent readout. It now demands that all end present.
- **That a new fault is free.** One that replaces a readout while it is absent put off a takeover in 3,422 of 100,000 schedules, and all passed.
  But it redrew every schedule, and the default 400 lost their only block with shares, which they must have. Withdrawing it
  was wrong too: the other faults put off a takeover in 302 of 100,000, and in none of the default 400. With it, 15 of them do.
  Shares come in 694 schedules of 100,000, so any redrawing has one chance in 16 of losing them. Playing on until some turned up was looser, as a review showed:
  it caught a tenfold drop a third of the time, where the old rule caught three quarters. A batch now has 1,600 schedules, and must take each rare path four times.
- **That a readout which nothing rests on can be left without the plan.** It still reports readiness, spill and dead time, and it can get a plan from a peer.
  The simulation models none of those reports.
- **That a readout which answers control is well.** On real machines, one that only the dispatcher could not reach showed as up while nothing was built.
  Readouts now report how long they have gone without a dispatcher's call, and control raises `readout_unreached`.
- **That every planted bug would stay a bug.** An inquiry that passes for a call stalled none of 20,000 schedules, now that the inquiry itself tells
  a wiped dispatcher its term. A unit test guards that rule instead.
