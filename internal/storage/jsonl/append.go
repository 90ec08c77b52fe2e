package jsonl

import (
	"encoding/base64"
	"fmt"
)

// Append appends a record's line, newline included. It fails only for a table
// name that is not UTF-8.
func Append(dst []byte, record Record) ([]byte, error) {
	line, isText := appendText(append(dst, `{"table":"`...), []byte(record.Table))
	if line = append(line, '"'); !isText {
		return dst, fmt.Errorf("table name %q is not UTF-8", record.Table)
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
	if line, isText := appendText(append(dst, `":"`...), data); isText {
		return append(line, '"')
	}
	dst = base64.StdEncoding.AppendEncode(append(dst, `_base64":"`...), data)
	return append(dst, '"')
}
