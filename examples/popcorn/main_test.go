package main

func Example() {
	main()
	// Output:
	// Alice is offline
	// Alice is online
	// Her mailbox is https://mail.example/1
	// Her mailbox is https://mail.example/2
	// She shared holiday.mp4 in 2 chunks
}
