package e2e

import "testing"

// A drained node was a witness of others. With it and another zone stopped, three of their five would be away.
func TestAZoneMayFailAsSoonAsANodeIsDrained(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", small)
		o.up(7, "--zones", "3")
		o.restore(s.url)
		cluster, stopped := o.processes(), []string{"node-1"}
		for _, p := range cluster.Processes() {
			o.eventually(func() error { return o.witnessed(cluster, p) })
			if p.Zone == "zone-2" {
				stopped = append(stopped, p.Name)
			}
		}
		o.run("node", "drain", "node-1")
		o.kill(stopped...)
		o.overwrite(s, "without a zone")
		o.checkExport(s.contents)
	})
}
