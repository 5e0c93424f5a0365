"""Caps on users, and which graphs wait or give way when workers have too little room."""
