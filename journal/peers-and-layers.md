# Peers and layers

At `6bf5b62` the folders followed the data's path, but the imports did not. A listing by `go list` showed these, after dispatch and monitoring had got folders of their own:

| Import | Cure |
|---|---|
| Control and the tools used `farm/judge` | It is `selection/judge` |
| The farm and the ledger used `store/storeclient` | It is `storeclient` |
| Site files used `harness/scenario` | It is `site/scenario`, since a site file can hold a scenario |
| `site/node` used `proto/api`, which uses `site` | It is `node` |
| `format/ring` used `proto/board` | It is `format/board`, beside the other public formats |
| `proto` held connections, certificates, the beam's profile and the mirror's state machines | They are `transport`, `site/profile` and `mirror`. The mirror's messages are `proto/mirrorwire` |
| A real site's systemd unit ran `kestrel up`, which was part of `harness/fill` | `launch` starts a machine's nodes, and a fill builds on it |

All of these only move code. The linter now holds the result, which was checked by planting five forbidden imports: it refused each.

## What remains

- `proto/api` has its HTTP client, and `proto/wire` dials and serves. Each call's method stands beside its message, and parting them would have touched every caller for no change in who imports whom.
- Farm nodes and readouts import `dispatch/host`, and control imports `monitor` and three of its packages, because one process runs both.
- `launch` asks the emulator for its library's size, for the memory check. It also has the firewall, whose rules its janitor removes after a fill.

## Size

These are lines of Go without tests or test rigs, counted as the moves landed.

| | `6bf5b62` | After |
|---|---|---|
| Readout and dispatch | 8,287 | 10,918 |
| Farm, with the judge | 5,100 | 5,840 |
| Store, with its client | 4,530 | 4,279 |
| Control and monitoring | 13,449 | 16,550 |
| Total | 31,366 | 37,587 |

The second column leaves out 446 lines that are now `util/disk` and `proto/timing`. The aim was under 28,000, and it was missed.
Searches for unreachable functions, unread fields and copied text found three dead declarations, and hardly any repeats but lists of imports. So a smaller count needs fewer features or simpler rules, not tidying.
[size-and-words.md](size-and-words.md) has later counts, which include `mirror`, and says where the lines went.
