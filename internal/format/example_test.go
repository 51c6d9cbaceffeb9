package format

import (
	"fmt"

	"noterelay.example/noterelay/internal/format/codec"
)

// These are the worked values of docs/internals/encoding.md. A change here needs a new Version.
func Example() {
	note, transition := home.note(bob, nil), home.transition()
	transition.Sign(home.Network, alice)
	fmt.Println(alice.Address())
	fmt.Println(home.ID)
	fmt.Println(note.ID)
	fmt.Println(treasury.ID(home.Network))
	fmt.Println(transition.Hash(home.Network))
	fmt.Printf("%x\n", codec.Encode(&Term{300, 2, 1}))
	// Output:
	// nrmj2pv5pdinurndktxnpa2nzsaxtved2ap5tcvmp2y6rzwtaqnwwxgdj5nmxj6typ
	// 6fb133172b55d2d1c47e08b2d52ecf45838d5df921397c451788f3ceaf41d8be
	// 01a3185c500060963d734ff2aa13c73de6ab5262ba8a504cce058c47792d84e3
	// acf79e5c897d53aed0f44252ec3b8eed8f92f1d9da5888387049a7a663da59e3
	// cc54c2ffa08af2e221e2e4ce5802841a08815e879ecdc12d7237f2c43f134433
	// ac020201
}
