// Package gating owns the queues of stage two's tasks, and decides which of them may be judged now, and with which payloads.
package gating
