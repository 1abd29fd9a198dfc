// Package boundary defines how Kestrel talks to a process that runs algorithms. The other side is include/kestrel.h
// for C and C++, and package goworker for Go. A stored release has its side compiled in, so version 1 of this protocol
// can never change.
//
// Kestrel starts the program with a socket as descriptor 3. The program sends a [Hello], and then obeys one [Command]
// after another. Once it is attached it is a worker: it computes tables in rounds, through the shared memory of an
// [Exchange].
package boundary

import "time"

// Version is the version of the protocol.
const Version = 1

// Variable is set in the environment of every program that Kestrel starts to run algorithms.
const Variable = "KESTREL_JUDGE_CHILD"

// These are the descriptors with which the program starts. Only Kestrel's own executable gets the second, and Variable
// then has the value Profiled.
const (
	SocketFD   = 3
	ProfilerFD = 4
	Profiled   = "profiled"
)

// Hello is a process's first message.
const Hello = "kestrel 1"

// ScopedVariable is set in the environment of a program whose signals Landlock confines. The program may then begin with
// ScopedHello, which promises that each copy that Fork makes of it will enter a scope of its own.
const ScopedVariable, ScopedHello = "KESTREL_SCOPED_SIGNALS", Hello + " scoped"

// Command is the first byte of a message from Kestrel. A number of 4 bytes follows it, and descriptors may come with it.
type Command byte

// These are the commands. The process answers each with Done, or with Refused followed by the reason.
const (
	// Describe has the detector's boards as its number, and two files. The process writes a YAML list of its algorithms to
	// the first file, and may write a sample file of their examples to the second.
	Describe Command = 'D'
	// SetUp has the detector's boards as its number, and a file with the records of an [Instance]. The process sets that
	// instance up. Instances are numbered from 0, in the order of these commands.
	SetUp Command = 'U'
	// Fork has a socket. The process forks, and the copy goes on with that socket, beginning with a Hello.
	Fork Command = 'F'
	// Attach has the arena of events, an Exchange, a pipe for orders and a pipe for replies. From then on the process
	// reads a byte from the first pipe, does a round, and writes a byte to the second.
	Attach Command = 'A'
)

// These begin the answer to a command.
const (
	Done    = '+'
	Refused = '-'
)

// MaxMessageBytes bounds an answer, and the text of an algorithm's failure.
const MaxMessageBytes = 1024

// Status says what became of a request for a table.
type Status uint32

// These are the statuses.
const (
	NotRun     Status = iota // the worker has not reached it, or a table that it needs has no rows to give
	Good                     // the rows are complete
	Exhausted                // the algorithm ran out of steps or of room for candidates
	Failed                   // the algorithm panicked, threw an exception or reported a failure
	NeedsBoard               // the algorithm asked for a board that is not yet fetched
)

// Table is one instance's answer on one event.
type Table struct {
	Status Status
	Values []float64
	// Work is the algorithm's own count of its steps.
	Work uint64
	Took time.Duration
	// Message is the cause, if the status is Failed.
	Message string
}
