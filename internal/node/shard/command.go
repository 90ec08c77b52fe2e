package shard

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// DecodeCommand reads an entry of a shard's log, and may keep parts of it. Nothing else may read one. It fails with
// version.ErrTooOld if the entry holds a command or field of a later release.
func DecodeCommand(entry []byte) (*pb.ShardCommand, error) {
	command := new(pb.ShardCommand)
	err := version.DecodeShared(entry, command)
	if batch := command.GetBatch(); err == nil && batch != nil {
		err = checkBatch(batch)
	}
	if err != nil {
		return nil, fmt.Errorf("read an entry of a shard's log: %w", err)
	}
	return command, nil
}

// IsPut reports whether a log entry stores a pair.
func IsPut(entry []byte) bool {
	command, _ := DecodeCommand(entry) // an error is reported when the entry is applied
	batch, _ := BatchOf(command)
	return slices.ContainsFunc(batch.Writes, func(w keys.Write) bool { return !w.Delete })
}

// KeysOf returns the keys that a log entry may change, if it can change nothing else.
// A mark changes no key. Nor does the order of a move, which holds only a gen: a replica that lacks it refuses at
// least the reads that it would refuse with it. Any other entry, and one that cannot be read, may change any key.
func KeysOf(entry []byte) (changed [][]byte, only bool) {
	command, _ := DecodeCommand(entry)
	if batch, ok := BatchOf(command); ok {
		for _, w := range batch.Writes {
			changed = append(changed, w.Key)
		}
		return changed, true
	}
	switch c := command.GetCommand().(type) {
	case *pb.ShardCommand_Mark:
		return nil, true
	case *pb.ShardCommand_Order:
		return nil, proto.Equal(c.Order, &pb.ShardOrder{Gen: c.Order.Gen})
	}
	return nil, false
}
