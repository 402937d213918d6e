package monitor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"

	prometheusmodel "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/bench/report"
)

// Names of the metrics that the report uses.
const (
	metricStartTime         = "process_start_time_seconds"
	metricCPU               = "process_cpu_seconds_total"
	metricResident          = "process_resident_memory_bytes"
	metricDisk              = "proofrelay_data_directory_bytes"
	metricNetwork           = "proofrelay_network_bytes_total"
	metricRelayIngress      = "proofrelay_relay_ingress_bytes_total"
	metricRejections        = "proofrelay_relay_rejections_total"
	metricConflictingVotes  = "proofrelay_conflicting_votes_total"
	metricRejectedProposals = "proofrelay_rejected_proposals_total"
	metricStages            = "proofrelay_stage_seconds"
	// metricStageSums is the key of the sums of metricStages.
	metricStageSums = metricStages + "_sum"
)

// keptLabels maps each scraped metric to the one label that is kept. Other labels are summed over.
var keptLabels = map[string]string{
	metricStartTime: "", metricCPU: "", metricResident: "", metricDisk: "", metricRelayIngress: "", metricConflictingVotes: "",
	misbehavior.AttemptsMetric: "", metricNetwork: "direction", metricRejections: "reason", metricStages: "stage",
	metricRejectedProposals: "",
}

type seriesKey struct {
	metric, label string
	// upperBound is set for a cumulative histogram bucket.
	upperBound float64
}

// values holds one number per series.
type values map[seriesKey]float64

func (v values) getValue(metric, label string) float64 {
	return v[seriesKey{metric: metric, label: label}]
}

// addScaled adds factor times other to v.
func (v values) addScaled(other values, factor float64) {
	for key, value := range other {
		v[key] += factor * value
	}
}

// listLabels returns the label values of metric, sorted.
func (v values) listLabels(metric string) (labels []string) {
	for key := range v {
		if key.metric == metric {
			labels = append(labels, key.label)
		}
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

// describeStage returns the distribution of a stage, with linear interpolation inside a bucket.
func (v values) describeStage(stage string) *report.Quantiles {
	const millisecondsPerSecond = 1000
	buckets := make(map[float64]float64)
	for key, cumulativeCount := range v {
		if key.metric == metricStages && key.label == stage {
			buckets[key.upperBound] = cumulativeCount
		}
	}
	totalCount := buckets[math.Inf(1)]
	delete(buckets, math.Inf(1))
	computeQuantile := func(fraction float64) float64 {
		var lowerBound, lowerCount float64
		for _, upperBound := range slices.Sorted(maps.Keys(buckets)) {
			if buckets[upperBound] >= fraction*totalCount {
				position := report.Divide(fraction*totalCount-lowerCount, buckets[upperBound]-lowerCount)
				return report.Round(millisecondsPerSecond * (lowerBound + position*(upperBound-lowerBound)))
			}
			lowerBound = upperBound
			lowerCount = buckets[upperBound]
		}
		return millisecondsPerSecond * lowerBound
	}
	return &report.Quantiles{
		Count: uint64(totalCount), Mean: report.Divide(millisecondsPerSecond*v.getValue(metricStageSums, stage), totalCount),
		P50: computeQuantile(0.5), P99: computeQuantile(0.99),
	}
}

// scrape is one reading of a process's metrics.
type scrape struct {
	counters, gauges values
}

func fetchScrape(ctx context.Context, httpClient *http.Client, address string) (scrape, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return scrape{}, err
	}
	request.Header.Set("Accept", string(expfmt.NewFormat(expfmt.TypeProtoDelim)))
	response, err := httpClient.Do(request)
	if err != nil {
		return scrape{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return scrape{}, fmt.Errorf("%s answered with status %d", request.URL, response.StatusCode)
	}
	result := scrape{counters: values{}, gauges: values{}}
	for decoder := expfmt.NewDecoder(response.Body, expfmt.ResponseFormat(response.Header)); ; {
		var family prometheusmodel.MetricFamily
		if err := decoder.Decode(&family); errors.Is(err, io.EOF) {
			return result, nil
		} else if err != nil {
			return scrape{}, err
		}
		if _, isKept := keptLabels[family.GetName()]; isKept {
			for _, metric := range family.GetMetric() {
				result.addMetric(family.GetName(), metric)
			}
		}
	}
}

func (s scrape) addMetric(name string, metric *prometheusmodel.Metric) {
	key := seriesKey{metric: name}
	for _, pair := range metric.GetLabel() {
		if pair.GetName() == keptLabels[name] {
			key.label = pair.GetValue()
		}
	}
	switch histogram := metric.GetHistogram(); {
	case metric.GetGauge() != nil:
		s.gauges[key] += metric.GetGauge().GetValue()
	case histogram == nil:
		s.counters[key] += metric.GetCounter().GetValue()
	default:
		for _, bucket := range histogram.GetBucket() {
			s.counters[seriesKey{name, key.label, bucket.GetUpperBound()}] = float64(bucket.GetCumulativeCount())
		}
		s.counters[seriesKey{name, key.label, math.Inf(1)}] = float64(histogram.GetSampleCount())
		s.counters[seriesKey{metric: metricStageSums, label: key.label}] = histogram.GetSampleSum()
	}
}
