package status

import (
	"io"
	"net/http"

	exposition "github.com/VictoriaMetrics/metrics"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/horizon/pacer"
)

// Metrics is what Prometheus scrapes.
type Metrics struct {
	set      *exposition.Set
	skew     *exposition.PrometheusHistogram
	stopTime *exposition.PrometheusHistogram
	timeline func() api.Timeline
	observed uint32 // the last pause in the histograms
}

func NewMetrics(c *Service) *Metrics {
	exposition.ExposeMetadata(true)
	m := &Metrics{set: exposition.NewSet(), timeline: c.timeline}
	buckets := []float64{.001, .002, .005, .01, .015, .025, .05, .1, .25, 1}
	m.skew = m.set.NewPrometheusHistogramExt("lull_skew_seconds", buckets)
	m.stopTime = m.set.NewPrometheusHistogramExt("lull_stop_seconds", buckets)
	m.set.NewGauge("lull_clock_rate", func() float64 { return c.Clock.Status().Rate })
	m.set.NewGauge("lull_clock_lag_seconds", func() float64 { return c.Clock.Status().Lag.Seconds() })
	m.set.NewGauge("lull_hosts", func() float64 { return float64(len(c.Orders.Get().Roster.ByID)) })
	m.set.NewGauge("lull_silent_hosts", func() float64 { return float64(len(c.Clock.Status().Silent)) })
	m.set.NewGauge("lull_breakpoints", func() float64 { return float64(len(c.Orders.Get().Intents.ByID)) })
	m.set.RegisterMetricsWriter(func(w io.Writer) { exposition.WriteCounterUint64(w, "lull_hits_total", c.Hits.Added()) })
	return m
}

func (m *Metrics) Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		m.set.WritePrometheus(w)
	})
}

// Observe takes in each pause once it is confirmed. Only one goroutine calls it.
func (m *Metrics) Observe(status pacer.Status) {
	if !status.Paused || !status.Confirmed || status.Pause == m.observed {
		return
	}
	m.observed = status.Pause
	m.skew.Update(status.Skew.Seconds())
	if hosts := m.timeline().Hosts; len(hosts) > 0 {
		m.stopTime.Update(hosts[len(hosts)-1].StopMS / 1000)
	}
}
