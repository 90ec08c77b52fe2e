package directory

import (
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// A copy of the list reaches a node over a link that a restore is filling, and its waiters learn
// nothing until it has arrived. So it is compressed.

// packTables bounds one message of a feed.
const packTables = 2048

var (
	encoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(128<<10))
	})
	decoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) })
)

// pack returns the value of TableChanges.PackedTables.
func pack(tables []*pb.ListedTable, brief bool) ([]byte, error) {
	if len(tables) == 0 {
		return nil, nil
	}
	if brief {
		whole := tables
		tables = make([]*pb.ListedTable, len(whole))
		for i, t := range whole {
			tables[i] = &pb.ListedTable{Job: t.Job, FirstId: t.FirstId, Unopened: t.Unopened, InStandby: t.InStandby, Table: &api.Table{Name: t.Table.Name, Id: t.Table.Id, State: t.Table.State, Reason: t.Table.Reason, Created: t.Table.Created}}
		}
	}
	plain, err := proto.Marshal(&pb.TableChanges{Tables: tables})
	if err != nil {
		return nil, err
	}
	compressor, err := encoder()
	if err != nil {
		return nil, err
	}
	return compressor.EncodeAll(plain, nil), nil
}

func unpack(packed []byte) ([]*pb.ListedTable, error) {
	decompressor, err := decoder()
	if err != nil {
		return nil, err
	}
	plain, err := decompressor.DecodeAll(packed, nil)
	if err != nil {
		return nil, err
	}
	var changes pb.TableChanges
	err = proto.Unmarshal(plain, &changes)
	return changes.Tables, err
}
