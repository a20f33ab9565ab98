// Package udpmessage holds the arguments of Linux's sendmmsg and recvmmsg. It is empty on other systems.
package udpmessage
