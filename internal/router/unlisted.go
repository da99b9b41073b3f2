package router

import "github.com/vanterra/mist/internal/protocol/topology"

func getUnlistedSet(view *topology.View) string {
	if view.Unlisted == nil {
		return ""
	}
	return view.Unlisted.Set
}
