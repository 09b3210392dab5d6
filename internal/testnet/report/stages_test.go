package report

import (
	"testing"
	"time"
)

func TestStagesSeparateTypicalLookupsFromTheSlowest(t *testing.T) {
	const ms = time.Millisecond
	first, second := stageSums{}, stageSums{}
	for range 198 {
		first.add(&Operation{Latency: 200 * ms, Succeeded: true, Stages: &Stages{BeforeQuery: 30 * ms, FirstAttempt: 160 * ms}})
	}
	first.add(&Operation{Latency: time.Hour}) // It is not traced.
	second.add(&Operation{Latency: 1000 * ms, Succeeded: true, Tags: TagLogin, Stages: &Stages{BeforeQuery: 800 * ms, FirstAttempt: 200 * ms}})
	second.add(&Operation{Latency: 3000 * ms, Stages: &Stages{FirstAttempt: 400 * ms, Retries: 2400 * ms}})
	first.merge(second)

	actual := first.summarize()
	expected := StageMeans{Count: 2, Outside: 100, BeforeQuery: 400, FirstAttempt: 300, Retries: 1200, RetryShare: 0.5, FailedShare: 0.5, LoginShare: 0.5}
	if actual.Slowest != expected {
		t.Errorf("slowest is %+v, expected %+v", actual.Slowest, expected)
	}
	expected = StageMeans{Outside: 10, BeforeQuery: 30, FirstAttempt: 160}
	if actual.Typical.Count != 198 || actual.Typical.String() != expected.String() {
		t.Errorf("typical is %d lookups with %v, expected 198 with %v", actual.Typical.Count, actual.Typical, expected)
	}
}
