package formats

import (
	"maps"

	"github.com/longshore-db/longshore/api"
)

// This file writes and checks what data folders hold since format 6.

// addStandby leaves a paused standby that has applied a point of one table, and returns what it holds.
func (c *cluster) addStandby(model tables, id, table string) tables {
	c.backUp(&api.BackupRequest{Url: urlOf(id), Id: id + "-point", Repository: true, Tables: []string{table}, Plaintext: true})
	_, err := c.admin.Restore(c.ctx, &api.RestoreRequest{Url: urlOf(id), Id: id, Prefix: id + "/", Follow: true, Plaintext: true})
	c.must(err)
	c.until("the standby has a point", func() bool { return c.job(id).Points > 0 })
	c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_PAUSE})
	return tables{id + "/" + table: maps.Clone(model[table])}
}

// promote opens the tables of a standby, and adds them to the model.
func (c *cluster) promote(model tables, id string, held tables) {
	c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_PROMOTE, Now: true})
	c.succeeds(id)
	maps.Copy(model, held)
}
