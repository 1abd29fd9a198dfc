# A short farm used up the buffer's room, and then had dead time

**Found by** the case `short_farm.py cpu`, which passes at the third release and still lost beam now and then after [the first fix](a-host-takes-a-duty-it-cannot-keep.md).
With one core left and a beam of twice what it takes whole, the third release lost nothing in two runs, and the new code lost 7%.

The top level alone barely carries that beam. Parking the busy events, about 5 a second, adds a third, but stops when the buffer is 78% full. So the site lasts as long as that room does.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The last step, which parks everything, was used to steer the backlog down to 40%. A second of it takes as much room as minutes of busy events | It is taken only once the backlog passes 65% |
| The ladder chose the lowest step that carries the beam, which leaves stage two no processor. So the buffer only ever filled | Above 70% of the buffer, a short farm takes the step that carries most, short of the last |
| A new dispatcher took stage one to be free and learned its cost in sixteenths. Its slices were so large that their ends were parked | The first result sets the cost |
| A slice with any event parked taught nothing of what a level saves. While all were cut short, the guess of 85% stood against a true 30% | Such slices count, if most of their events were judged |
| A successor dropped the rung that it had inherited after 1 s, and with slow slices had measured nothing by then. It took the site's capacity to be unlimited | It keeps the rung while it has no measurement and a long backlog |

**Tests.** `lastpark_test.go`, `TestTheFirstResultSizesSlicesByTheirCost` and `TestADispatcherThatTakesOverKeepsTheRungUntilSlowSlicesHaveShownItsCapacity`, in `internal/dispatch`. All were seen to fail.
With the first fix alone, one of two real runs at twice the core's rate still had dead time, and with the third as well one of four. With the first four, none of four had.

**Cost.** A short farm with a buffer over 70% sheds all that it can. The buffer's own level is mostly at the top by then.

**Left as it is.** With one builder the measured capacity reads about 15% low, since results come in bursts. The backlog's steering makes up for it, and it costs no event.
