# A cut of 3.5 s became a silence of 6 s

Three stores lost all packets to and from control for 3.5 s. Control then did not hear them for 5.9 to 6.3 s, and raised critical alarms, since a node counts as silent after 5 s.

**Cause.** A node's calls share one HTTP/2 connection, which is kept when a call times out. TCP doubles its wait after each lost packet, so it sent again at about 3 s, inside the cut, and next at about 6 s.

| Option | Silence after a cut of 3.5 s | Drawback |
|---|---|---|
| Nodes use HTTP/1.1 | 3.9 to 4.4 s | A slow leader gets a new handshake for every late answer, which is why HTTP/2 was chosen |
| `TCP_RTO_MAX_MS` of 1 s | 3.6 to 4.8 s | It needs Linux 6.15 |
| `TCP_USER_TIMEOUT` of 1.5 s, and a new attempt to connect every 0.4 s (chosen) | 3.5 to 3.7 s, in 12 cases | Each node that was cut off for over 1.5 s makes a new handshake |

The chosen option tells a cut from a slow leader, because a slow leader's kernel still acknowledges what it gets. The attempts to connect overlap, so that older kernels'
backoff for a connection's first packet does not matter, and a link with a long round trip still connects. Only a recent kernel was available to test on.

On a site of 2,000 nodes or more, heartbeats are up to 2 s apart. A review of the known issues found that a cut of 3.5 s can there still add up to a silence of over 5 s (H9). So the alarms for silent nodes now wait for 3.5 s after a heartbeat is late. That costs nothing on a small site, and delays them from 5 s to 6.5 s on the largest. Repair and the checks of commands keep their 5 s. No large site was available to try it on.

**Tests.** `TestANodeIsHeardSoonAfterAShortCut` and `TestAShortCutRaisesNoAlarmOnALargeSite`.
