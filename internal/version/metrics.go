package version

import "github.com/prometheus/client_golang/prometheus"

var (
	programDesc = prometheus.NewDesc("longshore_process_version", "The newest cluster version that this process's program supports.", []string{"release"}, nil)
	inUseDesc   = prometheus.NewDesc("longshore_version_in_use", "The cluster version that this process uses.", nil, nil)
	formatDesc  = prometheus.NewDesc("longshore_data_format", "The format that this process's data folder is marked with.", nil, nil)
)

// Describe implements prometheus.Collector.
func (g *Gate) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(g, out) }

// Collect implements prometheus.Collector.
func (g *Gate) Collect(out chan<- prometheus.Metric) {
	out <- prometheus.MustNewConstMetric(programDesc, prometheus.GaugeValue, float64(Newest), Release())
	out <- prometheus.MustNewConstMetric(inUseDesc, prometheus.GaugeValue, float64(g.InUse()))
	out <- prometheus.MustNewConstMetric(formatDesc, prometheus.GaugeValue, float64(g.folder.Format()))
}
