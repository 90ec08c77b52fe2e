package pb

import "strings"

// Sendable mends an error's words for a message. They may quote a path that is not UTF-8, which protobuf refuses.
func Sendable(text string) string { return strings.ToValidUTF8(text, "?") }
