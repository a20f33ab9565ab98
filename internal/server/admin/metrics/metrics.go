// Package metrics exposes the statistics of nodes as Prometheus collectors.
package metrics

import "github.com/prometheus/client_golang/prometheus"

// Writer emits the samples of one scrape. Names get the prefix "galewright_". A
// sample has no label, or one, given as its name and its value.
type Writer chan<- prometheus.Metric

// Collector is a prometheus.Collector that reads its values at each scrape.
type Collector func(Writer)

// Describe describes nothing, which makes the collector unchecked: its series vary between scrapes.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect calls c.
func (c Collector) Collect(samples chan<- prometheus.Metric) { c(samples) }

// WriteGauge emits a gauge.
func (w Writer) WriteGauge(name, help string, value float64, label ...string) {
	w.writeSample(prometheus.GaugeValue, name, help, value, label)
}

// WriteBool emits a gauge of 1 or 0.
func (w Writer) WriteBool(name, help string, value bool) {
	number := 0.0
	if value {
		number = 1
	}
	w.WriteGauge(name, help, number)
}

// WriteCounter emits a counter.
func (w Writer) WriteCounter(name, help string, value uint64, label ...string) {
	w.writeSample(prometheus.CounterValue, name, help, float64(value), label)
}

func (w Writer) writeSample(valueType prometheus.ValueType, name, help string, value float64, label []string) {
	labelNames, labelValues := label[:len(label)/2], label[len(label)/2:]
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("galewright_"+name, help, labelNames, nil), valueType, value,
		labelValues...)
}
