// Package queues has the priority queue and the timers in which the ledger keeps work that waits.
package queues
