package api

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// ErrorCode classifies a failed request.
type ErrorCode string

// The error codes. After CodeUnavailable a write may still take effect.
const (
	CodeInvalidArgument  ErrorCode = "invalid_argument"
	CodeUnauthenticated  ErrorCode = "unauthenticated"
	CodeForbidden        ErrorCode = "forbidden"
	CodeNotFound         ErrorCode = "not_found"
	CodeConflict         ErrorCode = "conflict"
	CodeCallLimitReached ErrorCode = "call_limit_reached"
	CodeOverloaded       ErrorCode = "overloaded"
	CodeUnavailable      ErrorCode = "unavailable"
)

var httpStatuses = map[ErrorCode]int{
	CodeInvalidArgument:  http.StatusBadRequest,
	CodeUnauthenticated:  http.StatusUnauthorized,
	CodeForbidden:        http.StatusForbidden,
	CodeNotFound:         http.StatusNotFound,
	CodeConflict:         http.StatusConflict,
	CodeCallLimitReached: http.StatusConflict,
	CodeOverloaded:       http.StatusTooManyRequests,
	CodeUnavailable:      http.StatusServiceUnavailable,
}

// Error is the body of every error response.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
}

// NewError returns an error with a formatted message.
func NewError(code ErrorCode, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// isRetryable reports whether the same request may succeed later.
func (e *Error) isRetryable() bool { return e.Code == CodeOverloaded || e.Code == CodeUnavailable }

// WriteResponse sends e with the status and headers of its code.
func (e *Error) WriteResponse(writer http.ResponseWriter) {
	if e.isRetryable() {
		writer.Header().Set("Retry-After", "1")
	} else if e.Code == CodeUnauthenticated {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	WriteJSON(writer, httpStatuses[e.Code], e)
}

// WriteJSON sends a response that must not be cached, or an error if body cannot be encoded.
func WriteJSON(writer http.ResponseWriter, status int, body any) {
	encoded, err := json.Marshal(body)
	if err != nil {
		NewError(CodeUnavailable, "encode the response: %v", err).WriteResponse(writer)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(status)
	_, _ = writer.Write(append(encoded, '\n')) // It fails only if the client has disconnected.
}
