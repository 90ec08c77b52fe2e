package route

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
)

// CheckWriteMany refuses, as INVALID, a request that is too large or has any bad write.
func CheckWriteMany(request *api.WriteManyRequest) error {
	size, err := checkWrites(request.Writes)
	if err != nil {
		return invalid(err)
	}
	return checkTotals(request.Table, len(request.Writes), size)
}

// CheckGetMany refuses, as INVALID, a request that is too large or has any bad key.
func CheckGetMany(request *api.GetManyRequest) error {
	size := 0
	for i, key := range request.Keys {
		if err := backup.CheckPair(key, nil); err != nil {
			return invalid(fmt.Errorf("key %d: %w", i, err))
		}
		size += len(key)
	}
	return checkTotals(request.Table, len(request.Keys), size)
}

// CheckCommit refuses, as INVALID, a request that is too large or malformed, or whose keys could ever lie in two shards.
func CheckCommit(request *api.CommitRequest) error {
	if len(request.Writes) == 0 {
		return invalid(errors.New("an atomic batch needs a put or a delete"))
	}
	size, err := checkWrites(request.Writes)
	if err != nil {
		return invalid(err)
	}
	first := request.Writes[0].Key
	for _, w := range request.Writes {
		if !keys.Together(first, w.Key) {
			return notTogether(first, w.Key)
		}
	}
	for i, c := range request.Conditions {
		if err := checkCondition(c); err != nil {
			return invalid(fmt.Errorf("condition %d: %w", i, err))
		}
		if !keys.Together(first, c.Key) {
			return notTogether(first, c.Key)
		}
		size += len(c.Key) + len(c.GetValue())
	}
	return checkTotals(request.Table, len(request.Writes)+len(request.Conditions), size)
}

func notTogether(a, b []byte) error {
	return invalid(fmt.Errorf("the keys of an atomic batch must be in one key group, and %.100q and %.100q do not begin with the same {{NAME}}", a, b))
}

func checkCondition(c *api.Condition) error {
	if _, byValue := c.GetTest().(*api.Condition_Value); !byValue && !c.GetAbsent() && len(c.GetValueSha256()) != sha256.Size {
		return errors.New("it must ask for an absent key, a value, or a SHA-256 of 32 bytes")
	}
	return backup.CheckPair(c.Key, c.GetValue())
}

// checkWrites returns the bytes of the keys and values.
func checkWrites(writes []*api.Write) (size int, _ error) {
	for i, w := range writes {
		if err := backup.CheckPair(w.GetKey(), w.GetValue()); err != nil {
			return 0, fmt.Errorf("write %d: %w", i, err)
		}
		if w.Delete && len(w.Value) > 0 {
			return 0, fmt.Errorf("write %d: a delete cannot have a value", i)
		}
		size += len(w.Key) + len(w.Value)
	}
	return size, nil
}

func checkTotals(table string, items, size int) error {
	if items > api.MaxItems || size > api.MaxBytes {
		return invalid(fmt.Errorf("the request has %d keys and %d bytes, and may have %d and %d", items, size, api.MaxItems, api.MaxBytes))
	}
	return invalid(backup.CheckTableName(table))
}

// CheckPair refuses, as INVALID, a name, key or value that no table can hold.
func CheckPair(table string, key, value []byte) error {
	if err := backup.CheckTableName(table); err != nil {
		return invalid(err)
	}
	return invalid(backup.CheckPair(key, value))
}

// CheckScan refuses, as INVALID, a scan with a bad name or bound.
func CheckScan(request *api.ScanRequest) error {
	// One byte more than a key lets a bound lie just after any key.
	if max(len(request.Start), len(request.End)) > backup.MaxKey+1 {
		return api.Errorf(api.Reason_REASON_INVALID, "a scan's start or end is longer than the longest key, of %d bytes", backup.MaxKey)
	}
	return invalid(backup.CheckTableName(request.Table))
}

func invalid(err error) error {
	if err == nil {
		return nil
	}
	return api.Errorf(api.Reason_REASON_INVALID, "%v", err)
}
