package whole_test

import (
	"encoding/json"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/test/whole"
)

func TestADropOfListedTablesSparesOneThatHasBeenReplacedSince(t *testing.T) {
	for _, pause := range []string{"30s", "0s"} {
		t.Run(pause, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s := newSource(w, "main")
				s.put("listed", "k", "backed up")
				s.Run("backup", "--repo", s.url)
				s.put("listed", "k", "bad")
				listed := new(api.NamedTable)
				w.Must(json.Unmarshal([]byte(s.Run("tables", "--tables", "listed", "--json")), listed))
				s.Run("restore", s.url, "--tables", "listed", "--replace", "--max-pause", pause)
				_, err := s.Admin.ChangeTable(w.Context(), &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Tables: []*api.NamedTable{listed}})
				w.Must(err)
				s.Run("get", "listed", "k")
			})
		})
	}
}
