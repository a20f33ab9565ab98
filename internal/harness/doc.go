// Package harness holds no code. The packages below it test and measure the product, which never imports them.
package harness
