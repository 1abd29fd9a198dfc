// Package production has only tests and benchmarks. They put the real dispatcher,
// ledger, stores' sync states and control service under the load of the production
// site, with models in place of everything that touches an event's bytes.
// journal/capacity-runs.md has the commands and their results.
package production
