package topology

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
)

const (
	homeSetCapacity = 7
	// MaxHomeSetSize bounds the encoding of a HomeSet.
	MaxHomeSetSize = 1 + 2*homeSetCapacity
)

// HomeSet is a comparable set of at most homeSetCapacity homes. A full set keeps the lowest ones, and so always GlobalHome.
type HomeSet struct {
	count uint8
	homes [homeSetCapacity]Home
}

// List returns the homes in ascending order.
func (s *HomeSet) List() []Home { return s.homes[:s.count] }

// Contains reports whether the set holds home. A nil set is empty.
func (s *HomeSet) Contains(home Home) bool { return s != nil && slices.Contains(s.List(), home) }

// Add inserts home.
func (s *HomeSet) Add(home Home) {
	if index, exists := slices.BinarySearch(s.List(), home); !exists && index < homeSetCapacity {
		copy(s.homes[index+1:], s.homes[index:])
		s.homes[index], s.count = home, min(s.count+1, homeSetCapacity)
	}
}

// Transcode encodes or parses the count and the homes.
func (s *HomeSet) Transcode(c *codec.Codec) {
	codec.Uint8(c, &s.count)
	c.Require(s.count <= homeSetCapacity)
	s.count = min(s.count, homeSetCapacity)
	for index := range s.List() {
		codec.Uint16(c, &s.homes[index])
		c.Require(index == 0 || s.homes[index-1] < s.homes[index])
	}
}

// MapLighthouseHomes returns the home of each lighthouse group of which a member is the router's neighbor.
func (v *View) MapLighthouseHomes() map[GroupID]Home {
	homes := map[GroupID]Home{}
	for index := range v.Neighbors {
		if neighbor := &v.Neighbors[index]; neighbor.Level == Lighthouse {
			homes[neighbor.Group] = neighbor.Home
		}
	}
	return homes
}
