package rpc

import (
	"errors"
	"fmt"
	"net/http"
)

// A Code is the kind of an Error. Its value is the HTTP status that carries it.
type Code int

// Codes.
const (
	Invalid         Code = http.StatusBadRequest
	Unauthenticated Code = http.StatusUnauthorized
	Denied          Code = http.StatusForbidden
	NotFound        Code = http.StatusNotFound
	Conflict        Code = http.StatusConflict // the fleet is not in the state that the call needs
	TooLarge        Code = http.StatusRequestEntityTooLarge
	Misdirected     Code = http.StatusMisdirectedRequest  // this server of a group does not lead, and has not begun the call
	Failed          Code = http.StatusUnprocessableEntity // any error with no code of its own
	Unavailable     Code = http.StatusServiceUnavailable  // worth trying again
)

// An Error is a failure that keeps its kind across a call.
type Error struct {
	Code    Code   `json:"-"`
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// CodeOf returns the kind of an error, or 0 for nil.
func CodeOf(err error) Code {
	if err == nil {
		return 0
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return Failed
}
