# The prescales' mark ignored packing (Y4)

**Found by** the tester of storage. With payloads that pack to under a third, prescales began at 60%, when the room that was left would have lasted 11 to 12 s. `protected_reserve` was 4 s.

**Cause.** Builders reported the protected events' bytes before packing, and the dispatcher compared those with the buffer's room.

**Fix.** A builder scales them by the share to which their parcel was packed. Prescales now begin at 82% in that case, with room for 4 s.

**Tests.** `TestOnlyEventsThatAPrescaleCouldDropAreLeftOutOfTheProtectedBytes` has a packed parcel too. The tester's script is `prescales_ignore_packing.py`.

**Limits.** All events of a parcel are taken to pack equally well. Nothing is packed while the buffer is under a tenth full, so the mark that `status` gives is lower until then.
