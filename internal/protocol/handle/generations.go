package handle

// Generations is the stage of key rotation that a member of a group has reached. The numbers wrap around.
// The zero value stands for a router whose keys are unknown.
type Generations struct{ Oldest, Active, Newest uint8 }

// IsBehind reports whether a member with g has missed a stage, so that one of the two members seals
// handles that the other cannot open. Consecutive stages, as in a rolling reload, are compatible.
func (g Generations) IsBehind(other Generations) bool {
	isKnown := g != Generations{} && other != Generations{}
	return isKnown && (g.Precedes(other.Active) || int8(other.Oldest-g.Active) > 0)
}

// LacksOutgoingKey reports whether other is in a rotation to the oldest generation of g, and still holds an earlier one.
func (g Generations) LacksOutgoingKey(other Generations) bool {
	isKnown := g != Generations{} && other != Generations{}
	return isKnown && int8(g.Oldest-other.Oldest) > 0 && !other.Precedes(g.Oldest)
}

// Precedes reports whether generation is later than all of g.
func (g Generations) Precedes(generation uint8) bool { return int8(generation-g.Newest) > 0 }

// GetGenerations returns the generations that the keyring holds.
func (k *Keyring) GetGenerations() Generations {
	return Generations{k.keys[0].generation, k.keys[k.activeIndex].generation, k.keys[len(k.keys)-1].generation}
}
