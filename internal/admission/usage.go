package admission

import "github.com/vanterra/mist/internal/node"

// usageDecay, applied once per interval, gives usage a memory of about ten intervals.
const usageDecay = 0.9

// usage is the recently admitted cost.
type usage struct {
	total   float64
	classes [node.ClassCount]float64
	sources [256]float32
}

func (u *usage) add(request Request) {
	u.total += request.Cost
	u.classes[request.Class] += request.Cost
	u.sources[request.Source] += float32(request.Cost)
}

// getShare returns the mean of the shares of the request's class and of its source.
func (u *usage) getShare(request Request) float64 {
	return (u.classes[request.Class] + float64(u.sources[request.Source])) / (2 * (u.total + request.Cost))
}

func (u *usage) decay() {
	u.total *= usageDecay
	for class := range u.classes {
		u.classes[class] *= usageDecay
	}
	for source := range u.sources {
		u.sources[source] *= usageDecay
	}
}
