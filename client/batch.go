package client

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/longshore-db/longshore/api"
)

// maxSentValue is the longest value that a condition sends whole. A longer one goes as its digest.
const maxSentValue = 1 << 10

// A Condition says what a key must hold for a write to take effect. The zero value is invalid.
type Condition struct {
	absent        bool
	value, digest []byte
}

// Absent holds if the key is not there.
func Absent() Condition { return Condition{absent: true} }

// Equals holds if the key is there with this value. An empty or nil value does not match an absent key.
func Equals(value []byte) Condition {
	if len(value) > maxSentValue {
		digest := sha256.Sum256(value)
		return Condition{digest: digest[:]}
	}
	return Condition{value: append([]byte{}, value...)}
}

func (c Condition) on(key []byte) *api.Condition {
	m := &api.Condition{Key: bytes.Clone(key)}
	switch {
	case c.absent:
		m.Test = &api.Condition_Absent{Absent: true}
	case c.value != nil:
		m.Test = &api.Condition_Value{Value: c.value}
	case c.digest != nil:
		m.Test = &api.Condition_ValueSha256{ValueSha256: c.digest}
	}
	return m
}

// PutIf is [Client.Put] if the key meets a condition. Otherwise it changes nothing and returns [ErrConditionFailed].
func (c *Client) PutIf(ctx context.Context, table string, key, value []byte, condition Condition) error {
	return c.Batch(table).If(key, condition).Put(key, value).Commit(ctx)
}

// DeleteIf is [Client.Delete] if the key meets a condition. Otherwise it changes nothing and returns [ErrConditionFailed].
func (c *Client) DeleteIf(ctx context.Context, table string, key []byte, condition Condition) error {
	return c.Batch(table).If(key, condition).Delete(key).Commit(ctx)
}

// A Batch is conditions and writes that take effect at one moment or not at all. They must all name one key, or
// keys of one key group: those that begin with the same "{{NAME}}".
//
// Its methods copy their arguments. It is not safe for concurrent use.
type Batch struct {
	client  *Client
	request *api.CommitRequest
}

// Batch returns an empty atomic batch for a table. To write many unrelated keys, use [Client.NewWriter].
func (c *Client) Batch(table string) *Batch { return &Batch{c, &api.CommitRequest{Table: table}} }

// If adds a condition. Every condition is tested before any of the writes is made.
func (b *Batch) If(key []byte, condition Condition) *Batch {
	b.request.Conditions = append(b.request.Conditions, condition.on(key))
	return b
}

// Put adds a put. Of several writes to one key, the last counts.
func (b *Batch) Put(key, value []byte) *Batch {
	b.request.Writes = append(b.request.Writes, &api.Write{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	return b
}

// Delete adds a delete.
func (b *Batch) Delete(key []byte) *Batch {
	b.request.Writes = append(b.request.Writes, &api.Write{Key: bytes.Clone(key), Delete: true})
	return b
}

// Commit applies the batch. It fails with [ErrConditionFailed] if a condition does not hold, and with [ErrInvalid]
// if the batch has no write, keys of different groups, over 10,000 conditions and writes, or over 16.25 MiB.
// After [ErrOutcomeUnknown], all of it may have taken effect. After any other error, none has.
func (b *Batch) Commit(ctx context.Context) error {
	_, err := request(ctx, b.client, b.client.router.Commit, b.request)
	return err
}
