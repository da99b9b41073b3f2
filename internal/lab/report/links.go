package report

// Links holds the traffic on each kind of link, in both directions.
type Links struct {
	// Access is between phones and portals, Regional between the routers of one region, Uplink between a region
	// and the core, and Core between global spines and lighthouses.
	Access   Traffic `json:"access"`
	Regional Traffic `json:"regional"`
	Uplink   Traffic `json:"uplink"`
	Core     Traffic `json:"core"`
}

// Traffic counts what was sent, including what was then lost.
type Traffic struct {
	// Bytes includes the IPv4 and UDP headers.
	Bytes   int64 `json:"bytes"`
	Packets int64 `json:"packets"`
	// Frames counts a frame once, however often its link repeats it. Only links between routers have it.
	Frames int64 `json:"frames,omitempty"`

	BytesPerAttempt   float64 `json:"bytes_per_attempt,omitempty"`
	PacketsPerAttempt float64 `json:"packets_per_attempt,omitempty"`
	FramesPerAttempt  float64 `json:"frames_per_attempt,omitempty"`
}

func (l *Links) listTraffic() [4]*Traffic {
	return [...]*Traffic{&l.Access, &l.Regional, &l.Uplink, &l.Core}
}

// Add adds the counts of other.
func (l *Links) Add(other Links) { l.addMultiple(other, 1) }

// Subtract returns the counts since earlier.
func (l *Links) Subtract(earlier Links) Links {
	difference := *l
	difference.addMultiple(earlier, -1)
	return difference
}

func (l *Links) addMultiple(other Links, factor int64) {
	for index, traffic := range l.listTraffic() {
		added := other.listTraffic()[index]
		traffic.Bytes += factor * added.Bytes
		traffic.Packets += factor * added.Packets
		traffic.Frames += factor * added.Frames
	}
}

// addLinks adds to the traffic during the phase.
func (p *Phase) addLinks(added Links) {
	p.Links.Add(added)
	if p.Attempts == 0 {
		return
	}
	divideByAttempts := func(count int64) float64 { return float64(count) / float64(p.Attempts) }
	for _, t := range p.Links.listTraffic() {
		t.BytesPerAttempt, t.PacketsPerAttempt, t.FramesPerAttempt = divideByAttempts(t.Bytes), divideByAttempts(t.Packets), divideByAttempts(t.Frames)
	}
}
