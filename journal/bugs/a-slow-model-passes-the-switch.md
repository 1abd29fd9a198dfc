# A model that was slow to load got past `menu switch`

The farm had another model file than control, which took 4 s to load. The switch was accepted, no node could run the menu, and the beam stopped.

**Found by** the tester of the operator's tools, with `slow_model_passes_the_switch.py`.

**Cause.** If every farm node with control's program was silent for 3 s, control took that for consent.

**Fix.** While no node has answered, control answers `not_ready`, and the command repeats. Nodes that hang stop counting once their heartbeats do. After the first answer the others get 1 s.
The tester of this fix saw that a farm which was still starting, and had not yet asked for questions, was passed over too. It is now awaited as well.

**Test.** `TestTheFarmGetsTheTimeThatASlowCheckTakes` and `TestAFarmThatHasYetToCallHasNotConsented`.

**Cost.** With the whole farm hung, a switch waits 5 s instead of 3. If a check takes over 15 s, `menu switch` says to try again.

**A wrong guess.** The first fix gave the farm twice the time of control's own check. That fails just where the files differ most, as when control has none.

The stand-in farm node of the commands' tests sent only heartbeats, so four of them then waited for ever. It now answers for menus as a real one does; their demands are unchanged.
