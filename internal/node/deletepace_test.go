package node

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestALargeBatchOfDeletesHoldsUpOnlyLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pace := newDeletePace(100 << 20)
		one := []keys.Write{{Key: keys.Encode(1, make([]byte, 1000)), Delete: true}}
		large := slices.Repeat(one, 1000)
		if err := errors.Join(pace.wait(t.Context(), large), pace.wait(t.Context(), one)); err != nil {
			t.Errorf("a batch and then one delete give: %v", err)
		}
		if err := pace.wait(t.Context(), large); !errors.Is(err, errDeletesTooFast) {
			t.Errorf("a second batch gives: %v", err)
		}
	})
}
