package e2e

import "testing"

func TestADryRunFailsForAMissingFile(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", small)
		o.up(3)
		repair := o.edit(s.path(s.lastFile()), remove)
		o.fail("restore", s.url, "--dry-run").says(s.lastFile(), "missing")
		repair()
		o.run("restore", s.url, "--dry-run")
	})
}

func TestAJobKeepsItsPreference(t *testing.T) {
	type preferring struct {
		Prefer string `json:"prefer"`
	}
	simulate(t, func(o *operator) {
		s := o.generate("b", small)
		o.up(3)
		o.startRestore(s.url, "--prefer", "nobody").exits(2)
		o.run("restore", s.url, "--id", "j", "--prefer", "restore", "--rate-limit", "10kB/s", "--detach")
		for _, want := range []string{"restore", "clients"} {
			if got := decodeOne[preferring](o.run("job", "show", "j", "--json")); got.Prefer != want {
				o.Errorf("the job prefers %q, want %q", got.Prefer, want)
			}
			o.run("job", "prefer", "j", "clients")
		}
		o.run("job", "prefer", "j", "restore")
		o.run("job", "limit", "j", "0")
		o.wait("j")
		o.checkData(s.contents)
	})
}
