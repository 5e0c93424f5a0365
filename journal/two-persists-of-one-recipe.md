# Two persists of one recipe

An independent audit (its L16) suspected a wrong answer: a store is persisted, changed and persisted again, and the difference of the two is zero, since their chunks have the same keys.

It is zero in a serial run too. `test_two_persists_of_one_recipe_give_the_serial_answers` compares six expressions with Dask's synchronous scheduler, and all agree. New names for each `persist`, as datasets have, would depart from the serial answer, so nothing was changed.
