package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestBindingDoesNotCountItsRegistrations(t *testing.T) {
	t.Parallel()
	network := simnet.Start(t, simnet.Config{})
	phones := make([]*simnet.Phone, 60)
	for index := range phones {
		phones[index] = network.AddPhone(fmt.Sprint("phone-", index))
	}
	network.Register(phones...)
	for _, p := range phones[:len(phones)/2] {
		p.Roam(p.Region)
	}
	network.Run(3 * time.Minute)

	// differences holds the values of version minus tenure, for the phones without and with a second registration.
	var differences [2][]uint64
	for _, p := range phones {
		binding, _ := network.GetLeader(p.Identity.Group).GetReplica().Lookup(&p.Identity.ID)
		group := min(p.CountEvents(phone.EventRegistered)-1, 1)
		differences[group] = append(differences[group], binding.Version-binding.Tenure)
	}
	require.Greater(t, min(len(differences[0]), len(differences[1])), 10)
	higherCount := 0
	for _, unaffected := range differences[0] {
		for _, affected := range differences[1] {
			if affected > unaffected {
				higherCount++
			}
		}
	}
	require.InDelta(t, 0.5, float64(higherCount)/float64(len(differences[0])*len(differences[1])), 0.3, "share of pairs in which the phone that has roamed has the higher difference")
}
