// Package sdkerr defines the errors that callers of the SDK match with errors.Is.
//
// Every error after which the same call may succeed matches ErrUnavailable. The more specific ones, such as ErrOverloaded,
// wrap it, so a caller that knows only ErrUnavailable still retries.
package sdkerr
