package api

import (
	"fmt"
	"net/http"
)

// Error is control's refusal of a call. Compare it with errors.Is against the
// values below, which match on Code alone.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	status  int
}

// The kinds of refusal.
var (
	ErrInvalid   = &Error{"invalid", "the request is not valid", http.StatusBadRequest}
	ErrForbidden = &Error{"forbidden", "these credentials may not make this call", http.StatusForbidden}
	ErrNotFound  = &Error{"not_found", "there is no such run, block, menu or node", http.StatusNotFound}
	ErrConflict  = &Error{"conflict", "the cluster's state does not allow this", http.StatusConflict}
	// ErrNotReady refuses a run while nodes are missing, or a command while stores are. Asking again may succeed.
	ErrNotReady = &Error{"not_ready", "some nodes are not ready", http.StatusConflict}
	// ErrLeaseLost tells a farm node to drop a task. There is nothing to clean up.
	ErrLeaseLost = &Error{"lease_lost", "the lease has ended", http.StatusConflict}
	// ErrNotLeader is handled inside Client, which tries another member.
	ErrNotLeader = &Error{"not_leader", "this control node is not the leader", http.StatusServiceUnavailable}
	// ErrUnavailable means that no leader answered in time. The call may or may
	// not have taken effect.
	ErrUnavailable = &Error{"unavailable", "no control leader answers", http.StatusServiceUnavailable}
)

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an Error of the same kind.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// With is an error of the same kind that names its cause.
func (e *Error) With(format string, args ...any) *Error {
	return &Error{e.Code, fmt.Sprintf(format, args...), e.status}
}

// HTTPStatus is the status with which a server sends e.
func (e *Error) HTTPStatus() int { return e.status }
