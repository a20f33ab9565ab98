package parity

import "sync"

// getProducts returns the multiplication table of GF(256) with the polynomial 0x11d.
var getProducts = sync.OnceValue(func() *[256][256]byte {
	products := new([256][256]byte)
	for a := 1; a < 256; a++ {
		for b := range 256 {
			half := products[a>>1][b]
			products[a][b] = half<<1 ^ half>>7*0x1d ^ byte(a&1*b)
		}
	}
	return products
})

// invertElement returns the multiplicative inverse of element, which is not 0.
func invertElement(element byte) byte {
	inverse := byte(1)
	for row := &getProducts()[element]; row[inverse] != 1; {
		inverse++
	}
	return inverse
}

// addProduct adds factor times source to sum from offset on, and extends sum with zeros as needed.
func addProduct(sum []byte, offset int, source []byte, factor byte) []byte {
	if shortfall := offset + len(source) - len(sum); shortfall > 0 {
		sum = append(sum, make([]byte, shortfall)...)
	}
	row, target := &getProducts()[factor], sum[offset:][:len(source)]
	for i, element := range source {
		target[i] ^= row[element]
	}
	return sum
}
