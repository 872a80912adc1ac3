package coordinator

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/pacer"
)

// metrics is what Prometheus scrapes.
type metrics struct {
	registry *prometheus.Registry
	skew     prometheus.Histogram
	stopTime prometheus.Histogram
	timeline func() api.Timeline
	observed uint32 // the last pause in the histograms
}

func newMetrics(c *coordinator) *metrics {
	m := &metrics{registry: prometheus.NewRegistry(), timeline: c.timeline}
	with := promauto.With(m.registry)
	histogram := func(name, help string) prometheus.Histogram {
		return with.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: []float64{.001, .002, .005, .01, .015, .025, .05, .1, .25, 1}})
	}
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	m.skew = histogram("lull_skew_seconds", "Largest difference between the hosts' clocks in each pause.")
	m.stopTime = histogram("lull_stop_seconds", "Real time from the first host's stop to the last one's confirmation.")
	gauge("lull_clock_rate", "Fleet time for each second of real time.", func() float64 { return c.clock.Status().Rate })
	gauge("lull_clock_lag_seconds", "How far fleet time is behind real time.", func() float64 { return c.clock.Status().Lag.Seconds() })
	gauge("lull_hosts", "Hosts on the roster.", func() float64 { return float64(len(c.orders.get().Roster.ByID)) })
	gauge("lull_silent_hosts", "Hosts that do not answer, and so keep stops off.", func() float64 { return float64(len(c.clock.Status().Silent)) })
	gauge("lull_breakpoints", "Breakpoints that are set.", func() float64 { return float64(len(c.orders.get().Intents.ByID)) })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "lull_hits_total", Help: "Hits stored since the coordinator started."},
		func() float64 { return float64(c.hits.added.Load()) })
	return m
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

// observe takes in each pause once it is confirmed. Only one goroutine calls it.
func (m *metrics) observe(status pacer.Status) {
	if !status.Paused || !status.Confirmed || status.Pause == m.observed {
		return
	}
	m.observed = status.Pause
	m.skew.Observe(status.Skew.Seconds())
	if hosts := m.timeline().Hosts; len(hosts) > 0 {
		m.stopTime.Observe(hosts[len(hosts)-1].StopMS / 1000)
	}
}
