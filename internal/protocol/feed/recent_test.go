package feed

import "testing"

func TestARingOfAnySizeHoldsTheLastPlaces(t *testing.T) {
	for _, places := range []int{1, 5, recentPlaces} {
		var fd feed
		for range 200 {
			fd.head++
			fd.add(&entry{Item: Item{Name: [32]byte{byte(fd.head)}}}, places)
			for place := uint64(1); place <= uint64(fd.head); place++ {
				e, recent := fd.at(place), uint64(fd.head)-place < uint64(places)
				if recent != (e != nil) || recent && e.Name[0] != byte(place) {
					t.Fatalf("with %d places and the head at %d, place %d holds %v", places, fd.head, place, e)
				}
			}
		}
	}
}
