package driver

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
)

// maxUptime keeps the tail of the uptime distribution within time.Duration.
const maxUptime = 10 * 365 * 24 * time.Hour

// returningPeer is a departed peer that may return from dueAt on.
type returningPeer struct {
	*process
	dueAt time.Duration
}

// startChurn puts the sessions into their stationary state: the session that covers a given
// instant is length-biased, and that instant is uniform within it.
func (d *driver) startChurn() {
	for _, p := range d.clients {
		uptime := drawSession(d.random, d.scenario.Churn, true)
		age := scaleDuration(uptime, d.random.Float64())
		if uptime < maxUptime {
			p.onlineSince = d.backend.Now() - age
			d.scheduleDeparture(p, uptime-age)
		}
	}
	rate := d.scenario.Network.AddressChangesPerHour / time.Hour.Seconds()
	d.repeatForClients(-d.scenario.Warmup, d.scenario.Duration, func() float64 { return rate }, func(p *process, _ time.Duration) {
		d.changeAddress(p)
	})
}

func (d *driver) drawUptime() time.Duration { return drawSession(d.random, d.scenario.Churn, false) }

// drawSession returns an uptime. The mean of the unbiased distribution makes
// churn.hourly_leave_percent of the population leave in each hour.
func drawSession(random *rand.Rand, churn scenario.Churn, isLengthBiased bool) time.Duration {
	if churn.HourlyLeavePercent == 0 {
		return maxUptime
	}
	shape, bias := churn.SessionShape, 0.0
	if isLengthBiased {
		bias = 1
	}
	var relativeUptime float64
	if churn.SessionDistribution == scenario.SessionLognormal {
		relativeUptime = math.Exp(shape*random.NormFloat64() + (bias-0.5)*shape*shape)
	} else {
		relativeUptime = math.Pow(drawGamma(random, 1+bias/shape), 1/shape) / math.Gamma(1+1/shape)
	}
	return scaleDuration(time.Hour, min(relativeUptime*100/churn.HourlyLeavePercent, maxUptime.Hours()))
}

// drawGamma returns a gamma variate with scale 1 and a shape of at least 1, by Marsaglia and
// Tsang's rejection method.
func drawGamma(random *rand.Rand, shape float64) float64 {
	center := shape - 1.0/3
	for {
		normal := random.NormFloat64()
		cube := math.Pow(1+normal/math.Sqrt(9*center), 3)
		if cube > 0 && math.Log(random.Float64()) < normal*normal/2+center*(1-cube+math.Log(cube)) {
			return center * cube
		}
	}
}

// scheduleDeparture ends the session of p. Bootstrap peers have no background churn.
func (d *driver) scheduleDeparture(p *process, uptime time.Duration) {
	if !p.isBootstrap && d.getTime()+uptime < d.scenario.Duration {
		p.cancelSession = d.backend.After(uptime, func() { d.replacePeer(p, d.drawBernoulli(d.scenario.Churn.CrashShare)) })
	}
}

// replacePeer is a background departure and the arrival that replaces it. The arrival is a peer
// whose downtime is over, or else a new peer.
func (d *driver) replacePeer(p *process, isCrash bool) {
	churn, now := d.scenario.Churn, d.backend.Now()
	index := slices.IndexFunc(d.returning, func(peer returningPeer) bool { return peer.dueAt <= now })
	if d.departPeer(p, isCrash, churn.ReturnShare) {
		d.returning = append(d.returning, returningPeer{p, now + d.drawSeconds(churn.DowntimeSeconds)})
	}
	if index < 0 {
		d.addArrival("")
		return
	}
	arrival := d.returning[index].process
	d.returning = slices.Delete(d.returning, index, index+1)
	d.returnPeer(arrival, churn.Departure)
}

// departPeer stops p and reports whether it will return. If not, its disk is erased.
func (d *driver) departPeer(p *process, isCrash bool, returnShare float64) (willReturn bool) {
	d.stopProcess(p, isCrash)
	if d.phase == history.PhaseMeasure {
		d.measured.Population.Departures++
	}
	willReturn = d.drawBernoulli(returnShare)
	if !willReturn {
		d.backend.DamageDisk(p.spec.ID, DiskErased)
	}
	return willReturn
}

func (d *driver) addArrival(region string) *process {
	p := d.addHomeProcess(KindPeer, region)
	d.startProcess(p)
	if d.phase == history.PhaseMeasure {
		d.measured.Population.NewPeers++
	}
	return p
}

// returnPeer restarts a departed peer, with the disk faults of departure.
func (d *driver) returnPeer(p *process, departure scenario.Departure) {
	uniform := d.random.Float64()
	for fault, share := range []float64{
		DiskErased: departure.DiskLossShare, DiskCorrupt: departure.DiskCorruptShare, DiskFull: departure.DiskFullShare,
	} {
		if uniform >= 0 && uniform < share {
			d.backend.DamageDisk(p.spec.ID, DiskFault(fault))
			p.hasDiskFault = DiskFault(fault) != DiskErased
			d.measured.Population.DiskFaults++
		}
		uniform -= share
	}
	d.startProcess(p)
	if d.phase == history.PhaseMeasure {
		d.measured.Population.Returns++
	}
}

// changeAddress gives p a new address. The addresses of bootstrap peers are static.
func (d *driver) changeAddress(p *process) {
	if !p.isBootstrap {
		d.measured.Population.AddressChanges++
		d.changeConditions(p, func(conditions *link.Conditions) { conditions.AddressChanges++ })
	}
}
