package main

func Example() {
	main()
	// Output:
	// Alice's laptop gets contact keys: "This is Bob"
	// Bob gets contact keys: "Accepted"
	// Bob sees that Alice is at work
	// Alice's phone reads "Send me the photo"
	// Bob gets the file photo.jpg of 50000 bytes
	// The thief is refused: true
	// Bob gets contact keys: ""
	// Bob sees that Alice is at home
	// Alice's phone reads "Sorry about the laptop"
}
