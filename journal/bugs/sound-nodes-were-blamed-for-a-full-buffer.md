# Sound nodes were blamed for a full buffer (U5)

**Found by** the tester of the control room. After stage two was resumed with a full buffer, or a board was garbled, short alarms blamed the sound stores or farm.

**Causes.** Writes wait while the buffer is full, so the stores or a readout seem to be at their limit. The loads are a median over 4 s, and were believed as soon as the buffer had room. Separately, `buffer_filling` named the farm whenever it knew no other cause, even for a surge of parked events that stage two kept up with.

**Fix.** For 3 s after a full buffer or faulty stores, the loads blame nobody, and the earlier party stays. `buffer_filling` names the farm only once a block has been open for 6 s.

**Tests.** `TestLoadsFromTheTimeOfAFaultBlameNobodyAfterIt` and `TestASurgeIntoTheBufferIsNotLaidOnAFarmThatKeepsUp`.

**What failed.** Ignoring the loads after every kind of fault laid a short farm on a node that had been late once. Garbling did not bring the false alarm back in three tries, so the surge is only its likely cause. The surge was seen at the start of a run.

**Cost.** A real shortage is named a few seconds later.

## The tester's steps again, in Chromium

Every step was repeated on small sites, with the page's text read twice a second. Control was paused and not stopped, and the waits were shorter than the tester's.

| Step | The page showed |
|---|---|
| Mask a board, start a run, and give `run next` | "6,000 masked" for the first run's 6,000 events, and "about 0% recorded" from the fill's first figure on |
| Give no payload, with and without `fallback_after` | "Draining; run 1 waits for gains", as `status` did. The banner is green meanwhile |
| Acknowledge a loss, and lose more while control is paused for 31 s | The alarm came back unacknowledged, with 12,341 events in place of 2,898. The history had an entry of its own for the difference, and no trend passed 775 Hz |
| `menu off jet`, then `stage2 hold` | 3,663, 6,810 and 9,890 unexamined events, 6 s apart |
| Pause every farm node | "Bring them back", and only those three nodes in the history |
| Garble a board | Only that board |
| Resume stage two with a full buffer | The stores before this fix, and only the hold after it |
| Mask a paused readout during a stop | No dead line |
| Acknowledge a mask | A green "live time 100%; board 3 masked" above "about 0% recorded". Both follow their definitions, since live time counts masked events as whole |
