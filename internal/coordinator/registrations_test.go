package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestNodesThatStartTogetherShareEntriesAndGetTheirOwnOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 2*registrationsPerEntry + 1
		var q registrations
		var sizes []int
		propose := func(commands []*pb.Command) (errs []error) {
			time.Sleep(time.Second)
			sizes = append(sizes, len(commands))
			for _, c := range commands {
				errs = append(errs, errors.New(c.GetRegister().Name))
			}
			return errs
		}
		for i := range nodes {
			go func() {
				if name := fmt.Sprint(i); q.register(&pb.NodeRecord{Name: name}, propose).Error() != name {
					t.Errorf("node %s got another's outcome", name)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(nodes * time.Second)
		if synctest.Wait(); !slices.Equal(sizes, []int{1, registrationsPerEntry, registrationsPerEntry}) {
			t.Errorf("the entries had %v commands", sizes)
		}
	})
}
