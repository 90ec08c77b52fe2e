package restores

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestAShardOfEmptyTablesIsListedInSmallParts(t *testing.T) {
	var tables []*pb.TableRecord
	for id := range uint64(100_000) {
		tables = append(tables, &pb.TableRecord{Id: id + 1})
	}
	listed := uint64(0)
	err := sendFiles(nil, &pb.Shard{Content: &pb.Content{}}, tables, func(part *pb.ManifestPart) error {
		for _, entry := range part.Tables {
			if listed++; entry.Id != listed || entry.Expected == nil {
				t.Fatalf("entry %d is %v", listed, entry)
			}
		}
		if size := proto.Size(part); size > 2*partBytes || part.Last != (listed == uint64(len(tables))) {
			t.Fatalf("a part has %d bytes, and is the last: %v", size, part.Last)
		}
		return nil
	})
	if err != nil || listed != uint64(len(tables)) {
		t.Errorf("%d tables were listed: %v", listed, err)
	}
}
