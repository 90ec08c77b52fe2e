package jsonl

import (
	"encoding/base64"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Append appends a record's line, newline included. It fails only for a table
// name that is not UTF-8.
func Append(dst []byte, record Record) ([]byte, error) {
	line, err := jsontext.AppendQuote(append(dst, `{"table":`...), record.Table)
	if err != nil {
		return dst, fmt.Errorf("table name %q: %w", record.Table, err)
	}
	if record.Delete {
		line = append(appendField(line, `,"key`, record.Key), `,"delete":true`...)
	} else if len(record.Key) > 0 {
		line = appendField(line, `,"key`, record.Key)
		line = appendField(line, `,"value`, record.Value)
	}
	return append(line, "}\n"...), nil
}

func appendField(dst []byte, opening string, data []byte) []byte {
	dst = append(dst, opening...)
	if utf8.Valid(data) {
		return append(appendEscaped(append(dst, `":"`...), data), '"')
	}
	dst = base64.StdEncoding.AppendEncode(append(dst, `_base64":"`...), data)
	return append(dst, '"')
}
