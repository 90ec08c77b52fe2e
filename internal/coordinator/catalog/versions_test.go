package catalog

import (
	"bytes"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestGoingBackAndFinishingAnUpgradeExcludeEachOther(t *testing.T) {
	register := func(incarnation uint64, newest uint32) *pb.Command {
		return &pb.Command{Kind: &pb.Command_Register{Register: &pb.NodeRecord{
			Name: "n", Address: "n:1", Zone: "a", Disk: 1, Incarnation: incarnation, Versions: &api.Versions{Oldest: 4, Newest: newest},
		}}}
	}
	finish := &pb.Command{Kind: &pb.Command_RequireVersion{RequireVersion: 5}}
	for required, race := range map[uint32][2]*pb.Command{4: {register(2, 4), finish}, 5: {finish, register(2, 4)}} {
		c := New()
		commands := []*pb.Command{{Kind: &pb.Command_UseVersion{UseVersion: 4}}, register(1, 5), race[0], race[1]}
		for i, err := range c.Apply(1, &pb.Batch{Commands: commands}) {
			if (err != nil) != (i == len(commands)-1) {
				t.Errorf("%v gave %v; only the last command should fail", commands[i], err)
			}
		}
		var checkpoint bytes.Buffer
		if err := c.Capture()(&checkpoint); err != nil {
			t.Fatal(err)
		}
		c, err := Read(&checkpoint)
		if err != nil {
			t.Fatal(err)
		}
		if c.Version() != 4 || c.RequiredVersion() != required {
			t.Errorf("version %d is in use and %d required, want 4 and %d", c.Version(), c.RequiredVersion(), required)
		}
	}
}
