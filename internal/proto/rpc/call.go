// Package rpc carries calls to control over HTTP. It has the client that finds the leader and retries, the headers
// that go with a call, and the errors with which control refuses a call. The calls themselves are defined in packages
// nodeapi and userapi.
//
// Every call is one HTTP POST of a JSON request over mutual TLS, and every call is safe to repeat. Control sends a
// reply that carries an order or says "done" only after the state behind the reply is committed to a quorum, so no
// later leader can contradict it.
package rpc

import "reflect"

// Access is the least credential that a call needs.
type Access int

// Any member of the cluster may read. Operators may also change how the experiment
// runs. Nodes may do both, and only they may make node calls.
const (
	ForReaders Access = iota
	ForNodes
	ForOperators
	// ForCalibrators is for the calls that store payloads, which operators may make too.
	ForCalibrators
)

// IsCommand reports whether a call with this access is a user's order to change something.
func (a Access) IsCommand() bool { return a == ForOperators || a == ForCalibrators }

// Call ties a path to its request and reply, so that client and server agree.
type Call[Request, Reply any] struct {
	Path   string
	Access Access
}

// Signature is a Call with its types as values, so that different calls fit in one list.
type Signature struct {
	Path           string
	Access         Access
	Request, Reply reflect.Type
}

// Signature describes the call.
func (c Call[Request, Reply]) Signature() Signature {
	return Signature{c.Path, c.Access, reflect.TypeFor[Request](), reflect.TypeFor[Reply]()}
}

// None is an empty request or reply.
type None struct{}

// Headers that go with calls.
const (
	// LeaderHeader comes with ErrNotLeader, and names the member to try next.
	LeaderHeader = "Kestrel-Leader"
	// UserHeader is the name that the caller gives for the person at the keyboard. The history records it beside the
	// name that the credentials prove.
	UserHeader = "Kestrel-User"
)

// MaxRequestBytes bounds the JSON of a request, except a task's commit. A reply is never refused for its size: it comes
// from control, and some list all that the ledger has.
const MaxRequestBytes = 32 << 20
