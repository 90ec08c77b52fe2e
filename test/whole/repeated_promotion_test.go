package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestAPromotionIsNotRepeatedOnceTheClusterHasBeenFrozen(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		_, c := follow(w)
		c.Run("job", "promote", "standby", "--now")
		c.Run("job", "promote", "standby", "--now")
		time.Sleep(time.Second)
		c.Run("freeze")
		refused(c.Start("job", "promote", "standby", "--now"), w, "has been frozen since")
		c.Run("unfreeze")
	})
}
