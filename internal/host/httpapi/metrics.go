package httpapi

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"pollen.example/pollen"
)

const metricPrefix = "pollen_"

// Samples receives the values of one scrape.
type Samples chan<- prometheus.Metric

// Labels are the label names and values of one sample.
type Labels = map[string]string

// AddGauge reports the current value of pollen_{name}.
func (s Samples) AddGauge(name, help string, value float64, labels Labels) {
	s.add(prometheus.GaugeValue, name, help, value, labels)
}

// AddCounter reports the cumulative count pollen_{name}_total.
func (s Samples) AddCounter(name, help string, count uint64, labels Labels) {
	s.add(prometheus.CounterValue, name+"_total", help, float64(count), labels)
}

// AddFlag reports pollen_{name} as 1 or 0.
func (s Samples) AddFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.AddGauge(name, help, value, nil)
}

func (s Samples) add(valueType prometheus.ValueType, name, help string, value float64, labels Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), valueType, value)
}

// AddHistogram reports the histogram pollen_{name}.
func (s Samples) AddHistogram(name, help string, histogram pollen.Histogram, labels Labels) {
	buckets := map[float64]uint64{}
	for _, bucket := range histogram.Buckets {
		buckets[bucket.MaxSeconds] = bucket.Count
	}
	s <- prometheus.MustNewConstHistogram(prometheus.NewDesc(metricPrefix+name, help, nil, labels), histogram.Count, histogram.SumSeconds, buckets)
}

// collector is a prometheus.Collector whose metrics are not declared in advance.
type collector func(Samples)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) { c(metrics) }

// AddMetrics returns routes with their durations measured, and GET /metrics, which also serves
// the samples of collect and those of the process.
func AddMetrics(collect func(Samples), routes []Route) []Route {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "http_request_duration_seconds", Help: "Duration of API requests, by operation and outcome.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
	}, []string{"method", "path", "outcome"})
	registry := prometheus.NewRegistry()
	registry.MustRegister(durations, collector(collect), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for index, route := range routes {
		routes[index].Handler = func(w http.ResponseWriter, r *http.Request) error {
			start, outcome := time.Now(), "ok"
			err := route.Handler(w, r)
			if err != nil {
				outcome = convertToProblem(err).Code
			}
			durations.WithLabelValues(route.Method, route.Path, outcome).Observe(time.Since(start).Seconds())
			return err
		}
	}
	// A gzip writer would add about 1 MB to the process, and gains nothing on loopback.
	exporter := promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	return append(routes, Route{Method: http.MethodGet, Path: "/metrics", Handler: func(w http.ResponseWriter, r *http.Request) error {
		exporter.ServeHTTP(w, r)
		return nil
	}})
}

func (a *peerAPI) collectMetrics(samples Samples) {
	status, err := a.client.Status()
	if err != nil {
		return
	}
	if status.Role == "peer" {
		samples.AddFlag("registered", "Whether the peer holds a lease from the supervisor.", status.Registered)
	}
	samples.AddFlag("reachable", "Whether the peer accepts unsolicited datagrams.", status.Address.IsValid())
	samples.AddFlag("storage_failing", "Whether writes to the disk fail.", status.Storage.Error != "")
	samples.AddGauge("routes", "Cached group configurations.", float64(status.RouteCount), nil)
	samples.AddGauge("stored_records", "Records on this peer.", float64(status.Storage.RecordCount), nil)
	samples.AddGauge("stored_bytes", "Size of the records on this peer.", float64(status.Storage.ByteCount), nil)
	slotCounts, stalledCount := map[string]float64{"active": 0}, 0.0
	for _, slot := range status.Slots {
		slotCounts[slot.State]++
		if slot.Stalled {
			stalledCount++
		}
	}
	for state, count := range slotCounts {
		samples.AddGauge("slots", "Group memberships, by state.", count, Labels{"state": state})
	}
	samples.AddGauge("stalled_slots", "Memberships in groups that cannot form a quorum.", stalledCount, nil)
	samples.AddCounter("handoffs", "Reconfigurations that this peer completed.", status.HandoffCount, nil)
	samples.AddCounter("recoveries", "Recoveries that this peer completed.", status.RecoveryCount, nil)
	samples.AddCounter("sent_datagrams", "Datagrams sent.", status.Upload.DatagramCount, nil)
	for outcome, histogram := range status.Lookups {
		samples.AddHistogram("lookup_duration_seconds", "Duration of lookups, by outcome. A batch counts each address.", histogram, Labels{"outcome": outcome})
	}
	for messageType, byteCount := range status.Upload.BytesByMessage {
		samples.AddCounter("sent_bytes", "Bytes sent at the IP layer, by message type.", byteCount, Labels{"message": messageType})
	}
}
