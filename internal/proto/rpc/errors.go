package rpc

import (
	"fmt"
	"net/http"
)

// Error is control's refusal of a call. Compare it with errors.Is against the
// values below, which match on Code alone.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// OutcomeUnknown means that the call may have taken effect all the same, or may yet.
	OutcomeUnknown bool `json:"outcome_unknown,omitempty"`
	// Destroyed means that the call needs a record of which the stores have lost every copy, so waiting is unlikely to help.
	Destroyed bool `json:"destroyed,omitempty"`
	status    int
}

// The kinds of refusal.
var (
	ErrInvalid   = &Error{Code: "invalid", Message: "the request is not valid", status: http.StatusBadRequest}
	ErrForbidden = &Error{Code: "forbidden", Message: "these credentials may not make this call", status: http.StatusForbidden}
	ErrNotFound  = &Error{Code: "not_found", Message: "there is no such run, block, menu or node", status: http.StatusNotFound}
	ErrConflict  = &Error{Code: "conflict", Message: "the cluster's state does not allow this", status: http.StatusConflict}
	// ErrNoSuchCall means that the path is wrong, or that control's program is too old to have the call.
	ErrNoSuchCall = &Error{Code: "no_such_call", Message: "control does not know this call", status: http.StatusNotFound}
	// ErrNotReady refuses a run while nodes are missing, or a command while stores are. Asking again may succeed.
	ErrNotReady = &Error{Code: "not_ready", Message: "some nodes are not ready", status: http.StatusConflict}
	// ErrLeaseLost tells a farm node to drop a task. There is nothing to clean up.
	ErrLeaseLost = &Error{Code: "lease_lost", Message: "the lease has ended", status: http.StatusConflict}
	// ErrNotLeader is handled inside Client, which tries another member.
	ErrNotLeader = &Error{Code: "not_leader", Message: "this control node is not the leader", status: http.StatusServiceUnavailable}
	// ErrUnavailable means that no leader answered in time. The call may or may
	// not have taken effect.
	ErrUnavailable = &Error{Code: "unavailable", Message: "no control leader answers", status: http.StatusServiceUnavailable}
)

// NewConflict makes a further kind of refusal for which the cluster's state is the cause.
func NewConflict(code, message string) *Error {
	return &Error{Code: code, Message: message, status: http.StatusConflict}
}

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an Error of the same kind.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// With is an error of the same kind that names its cause.
func (e *Error) With(format string, args ...any) *Error {
	return &Error{e.Code, fmt.Sprintf(format, args...), e.OutcomeUnknown, e.Destroyed, e.status}
}

// InDoubt is the same error, for a call that may have taken effect.
func (e *Error) InDoubt() *Error { return &Error{e.Code, e.Message, true, e.Destroyed, e.status} }

// ForDestroyed is the same error, for a call that needs a destroyed record.
func (e *Error) ForDestroyed() *Error {
	return &Error{e.Code, e.Message, e.OutcomeUnknown, true, e.status}
}

// HTTPStatus is the status with which a server sends e.
func (e *Error) HTTPStatus() int { return e.status }
