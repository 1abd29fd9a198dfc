# An operator kept her rights after her certificate had ended

A `kestrel room` that was already running kept its connection, and could still stop a run.

**Found by** the second tester of the readers, with `expired_operator_keeps_the_room.py`.

**Cause.** Only the handshake looked at a certificate's dates.

**Fix.** Every request of a user does, on control and on the stores. Nodes' open connections are left alone, so that a date cannot stop the beam.

**Test.** `TestAnOpenConnectionOutlastsNoUsersCertificate`.

**Cost.** A long `export --follow` ends with its user's certificate.
