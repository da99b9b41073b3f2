package authority

import (
	"crypto/rand"
	"fmt"
	"reflect"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
)

// assignPushSecret keeps the published secret until the operator raises its generation or removes the gateways.
func (a *Authority) assignPushSecret(home, previous *topologyfile.HomeState) error {
	secret := previous.PushSecret
	// The state of an earlier release can hold the secret of gateways that are already removed.
	if (home.Push == nil || previous.Push == nil) && secret.Seed != (crypt.Key{}) {
		secret = topologyfile.PushSecret{Generation: getNextGeneration(secret.Generation)}
	}
	switch spec := home.Push; {
	case spec == nil:
	case spec.KeyGeneration < secret.Generation:
		return fmt.Errorf("push.key_generation: is %d, expected at least the published %d", spec.KeyGeneration, secret.Generation)
	case spec.KeyGeneration > secret.Generation || secret.Seed == crypt.Key{}:
		var salt [16]byte
		_, _ = rand.Read(salt[:]) // Documented never to fail.
		secret = a.derivePushSecret(spec.KeyGeneration, salt)
	}
	home.PushSecret = secret
	return nil
}

func (a *Authority) derivePushSecret(generation uint8, salt [16]byte) topologyfile.PushSecret {
	return topologyfile.PushSecret{Generation: generation, Seed: a.state.Members.Seed.Derive("push seed", salt[:]), Salt: salt}
}

func addPushFile(documents map[string][]byte, home *topologyfile.HomeState, region string) (err error) {
	if spec := home.Push; spec != nil {
		file := servicefile.PushGateway{
			Seed: home.PushSecret.Seed[:], ChannelGeneration: home.ChannelGeneration, Gateways: spec.ListAddresses(), Services: spec.Services, Contact: spec.Contact,
		}
		documents[GetHomeFile(region, servicefile.PushGatewayName)], err = file.Encode()
	}
	return err
}

func listPushChanges(previous, next *topologyfile.HomeState, region string) (changes []string) {
	if next.Push == nil {
		if previous.Push != nil {
			changes = append(changes, "remove the push gateways: no call wakes a suspended phone")
		}
		return changes
	}
	if !reflect.DeepEqual(previous.Push, next.Push) || previous.ChannelGeneration != next.ChannelGeneration {
		changes = append(changes, fmt.Sprintf("push gateways %v need the new %s, with services %v", next.Push.ListAddresses(), GetHomeFile(region, servicefile.PushGatewayName), next.Push.Services))
	}
	if previous.Slots != nil && previous.PushSecret != next.PushSecret {
		changes = append(changes, "new push keys: a call wakes only the phones that subscribe and suspend afterward")
	}
	return changes
}
