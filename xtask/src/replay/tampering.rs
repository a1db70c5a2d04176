//! Shows that a real trace is rejected once any one of its outputs is removed, repeated or altered.
