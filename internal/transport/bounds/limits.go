// Package bounds limits every field of every request that a client, monitor or operator can send, and says how
// much memory a request takes. It is pure, and reads requests in their encoded form, so that nothing is decoded before it is counted.
//
// Handlers still check what a request means, and may be stricter.
package bounds

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
)

// MaxEcho is the most padding that a test of a network path may send in one call.
const MaxEcho = 256 << 10

// A limit bounds one field.
type limit struct {
	length int  // the bytes of one string
	count  int  // the elements of a list
	total  int  // the bytes of all the strings in a list
	globs  bool // the strings are patterns for table names
}

const (
	// elementWeight is what a handler may allocate for each string or message in a list, besides its bytes.
	// A key of a multi-get takes the most: it is decoded, sorted, copied with its table's id, and given a result.
	elementWeight = 256
	numberWeight  = 16
	// These bound backup.WildPart over a request's patterns, counting equal parts once. Each byte compiles to under wildWeight.
	maxWildParts = 10_000
	maxWildBytes = 128 << 10
	wildWeight   = 1 << 10
)

var (
	// ordinary is for any field that is not listed below: names, URLs, and lists of nodes or mirrors.
	ordinary = limit{length: 16 << 10, count: api.MaxItems, total: 1 << 20}
	table    = limit{length: backup.MaxTableName}
	key      = limit{length: backup.MaxKey}
	edge     = limit{length: backup.MaxKey + 1} // so that it can lie just after any key
	value    = limit{length: backup.MaxValue}
	// patterns has room for a file of 1 MiB of names, with every character escaped.
	patterns = limit{length: 8 * backup.MaxTableName, count: 1 << 18, total: 4 << 20, globs: true}
	// ids has room for every other one of two million tables.
	ids = limit{count: 1 << 21}
)

var limits = map[protoreflect.FullName]limit{
	"longshore.v1.GetRequest.table":       table,
	"longshore.v1.GetRequest.key":         key,
	"longshore.v1.PutRequest.table":       table,
	"longshore.v1.PutRequest.key":         key,
	"longshore.v1.PutRequest.value":       value,
	"longshore.v1.DeleteRequest.table":    table,
	"longshore.v1.DeleteRequest.key":      key,
	"longshore.v1.ScanRequest.table":      table,
	"longshore.v1.ScanRequest.start":      edge,
	"longshore.v1.ScanRequest.end":        edge,
	"longshore.v1.CommitRequest.table":    table,
	"longshore.v1.WriteManyRequest.table": table,
	"longshore.v1.GetManyRequest.table":   table,
	"longshore.v1.GetManyRequest.keys":    {length: backup.MaxKey, count: api.MaxItems, total: api.MaxBytes},
	"longshore.v1.Write.key":              key,
	"longshore.v1.Write.value":            value,
	"longshore.v1.Condition.key":          key,
	"longshore.v1.Condition.value":        value,

	"longshore.v1.LocateRequest.table":        table,
	"longshore.v1.LocateRequest.key":          edge,
	"longshore.v1.ListTablesRequest.patterns": patterns,
	"longshore.v1.WaitTablesRequest.patterns": patterns,
	"longshore.v1.TableSet.bounds":            ids,

	"longshore.v1.RestoreRequest.tables":   patterns,
	"longshore.v1.RestoreRequest.exclude":  patterns,
	"longshore.v1.RestoreRequest.first":    patterns,
	"longshore.v1.BackupRequest.tables":    patterns,
	"longshore.v1.BackupRequest.exclude":   patterns,
	"longshore.v1.ControlJobRequest.first": patterns,
	"longshore.v1.RestoreRequest.start":    edge,
	"longshore.v1.RestoreRequest.end":      edge,
	"longshore.v1.DiffRequest.tables":      patterns,
	"longshore.v1.DiffRequest.exclude":     patterns,
	"longshore.v1.DiffRequest.start":       edge,
	"longshore.v1.DiffRequest.end":         edge,
	"longshore.v1.DiffRequest.position":    {length: 2 * backup.MaxKey},
	"longshore.v1.VerifyRequest.tables":    patterns,
	"longshore.v1.RecoverRequest.shards":   ids,

	"longshore.transport.Padding.padding": {length: MaxEcho},
}

func limitOf(field protoreflect.FieldDescriptor) limit {
	if l, listed := limits[field.FullName()]; listed {
		return l
	}
	return ordinary
}

// Of returns the most bytes that a field's string may have, and the most elements that its list may have.
func Of(field protoreflect.FieldDescriptor) (length, count int) {
	l := limitOf(field)
	return l.length, l.count
}
