# A short farm calls healthy lines dead

With the farm short, `line_dead` named the healthy line `photon`, because the events that it would pass were parked unjudged.

**Found by** CI, in the case `short_farm` of `TestTheCrewSeesEachFault` (H1). It showed once, and was not made to show again on real
processes, so the cause comes from that run's alarms and from the code.

**Cause.** A line's passes were set against all events that stage one had judged. In two steps, the first step rejects the plain events
and leaves those that a line might pass. If time then runs out, just those are parked unjudged. So the judged events were many and held no passes.
The same counts feed `menu_saves_nothing`. Two relatives had the same mistake of counting what a line had not fairly examined:

- Stage two added its late stage one to the present window, where those deferred passes could make a line seem hot.
- Whether prescales had acted early came from the dispatcher's gauge, and not from the reports that were being counted.

**Fix.** Each report says how many events it put off, and on how many the prescales acted early. While more than one event is put off for
each four passes, no line is called dead at stage one and nothing is learnt. A late stage one no longer counts towards rates.
`board_stuck` counts only payloads that it compared, and the other alarms from rates are shares of events that did fail, so they needed no change.

**Tests.** `TestALineWhosePassesAreParkedUnjudgedIsNotDead` marks 1,686 of 4,096 lines without the fix. `TestASliceInTwoStepsSaysSoAndWhatItPutOff` checks the report.

**A wrong guess.** Leaving out every slice that has an unjudged event keeps the bias: with small slices, those that remain are the ones without a pass.

## The alarm was then blind

**Found by** the developer of that fix: a line that died while the farm parked heavily was named only afterwards.

**Fix.** Stage two reports each line's passes in the late stage one. All lines' passes together show the least number of beam events that those stand for, and a line with no pass, prompt or late, in too many is dead (`linerates/late.go`).
That number is capped by the events that have really come, or one hot line would make the rest seem dead.

**Tests.** `TestALineThatDiesWhileTheFarmParksUnjudgedIsCalledDead`, whose farm now judges a tenth of what it parks, and `TestAHotLinesLatePassesMakeNoOtherDead`.

**What is left.** The alarm is as late as stage two is behind. While stage two is held, nothing has run the line on those events, so nothing can know: the farm's reports are the same for a dead line as for one whose passes are all parked (`TestALineThatDiesIsCalledDeadThoughStageTwoJudgesNothing`, an expected failure).
Other lines' prompt passes are no evidence either, since which lines' events are parked depends on their cost. That was the first bug.
Only running the line on a fair sample would tell, with processor time that the farm lacks just then, or against the operator's hold. `parking_unjudged` is raised meanwhile, with `stage2_held` or `stage2_stalled`.

The page used to say "0 dead" then, as if all were well. A line that has been silent for long enough to be dead is now shown as `unknown`, there and in the metrics and the API, until it passes an event or is called dead.
The same holds while its events are incomplete or prescaled early (`TestALineThatNobodyHasRunIsNotShownAsWell`).
